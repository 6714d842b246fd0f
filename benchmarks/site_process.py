"""A program that uses `Site`, with the options, input and output that agent.py gives an agent."""

import argparse
import sys
from pathlib import Path

import numpy as np

import protoblend

parser = argparse.ArgumentParser()
for name in "site-id", "token-file", "ca", "url", "state", "tag":
    parser.add_argument(f"--{name}")
arguments = parser.parse_args()
feature_names = sys.stdin.readline().strip().split(",")[1:]
with protoblend.Site(
    arguments.site_id,
    Path(arguments.token_file).read_text(),
    arguments.url,
    ca=arguments.ca,
    encoder=protoblend.create_encoder(len(feature_names)),
    feature_names=feature_names,
    state_directory=arguments.state,
    tags=dict([arguments.tag.split("=")]),
) as site:
    site.start()
    print("row,time,count", flush=True)
    rows, labels = [], []
    for line in sys.stdin:
        label, *cells = line.split(",")
        row = np.array(cells, np.float32)
        if label:
            rows.append(row)
            labels.append(int(label))
        if rows and (not label or len(rows) == 256):
            site.add_samples(rows, labels)
            rows, labels = [], []
        if not label:
            print(f",,{site.predict([row])[0]}", flush=True)
