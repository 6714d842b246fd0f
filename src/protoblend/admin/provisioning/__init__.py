"""Creates, starts and changes clusters: bundles, certificates, nodes and site lists."""
