"""A site in ten lines: learn from labelled samples, take part in one round, and count.

python examples/minimal_site.py SITE_ID CA.pem URL [URL ...]    # token in $PROTOBLEND_TOKEN
"""

import os
import sys

import numpy as np

from protoblend import Site, create_encoder

site_id, ca, *urls = sys.argv[1:]
token, encoder = os.environ["PROTOBLEND_TOKEN"], create_encoder(feature_count=8)
# Replace these with channel measurements and their ground-truth counts.
names = [f"amplitude_{index}" for index in range(8)]
labels = np.repeat([0, 1, 2, 3], 9)
features = labels[:, None] + np.random.default_rng().normal(0, 0.1, (len(labels), 8))

with Site(
    site_id, token, urls, ca=ca, encoder=encoder, feature_names=names, state_directory=site_id
) as site:
    site.add_samples(features, labels)
    site.run_round()  # A long-running program calls site.start() instead.
    print(site.predict(features[::9]))
