"""Raw WiFi channel state information (CSI): from captured packets to rows of features."""
