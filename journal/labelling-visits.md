# Labelling visits
