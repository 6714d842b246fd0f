"""A site that trains its own PyTorch encoder against its blend. Needs `pip install torch`.

    python examples/pytorch_site.py SITE_ID CA.pem URL [URL ...]    # token in $PROTOBLEND_TOKEN

All sites start from the same weights. A contrastive loss pulls each embedding toward its class in
the blend, which keeps the sites' embedding spaces aligned. Weights never leave the site.
"""

import os
import sys
from pathlib import Path

import torch
from torch import nn
from torch.nn.functional import cross_entropy, normalize

from protoblend import Blend, SiteClient, Upload, create_upload

# Change the name with the architecture or the initial weights: only equal names are blended.
SPACE = "example-mlp-v1"
FEATURE_COUNT, DIMENSION, CLASS_COUNT = 8, 32, 21
MIN_SAMPLE_COUNT = 3
ROUND_COUNT, WARM_UP_ROUND_COUNT, STEPS_PER_ROUND = 3, 2, 50
TEMPERATURE = 0.5


def read_samples() -> tuple[torch.Tensor, torch.Tensor]:
    """Replace this with channel measurements and their ground-truth counts."""
    labels = torch.arange(5).repeat(30)
    return labels[:, None] + 0.2 * torch.randn(len(labels), FEATURE_COUNT), labels


def compute_contrastive_loss(
    embeddings: torch.Tensor, labels: torch.Tensor, blend: Blend
) -> torch.Tensor:
    # A blend leaves out the classes that no similar site holds.
    rows, targets = torch.nonzero(labels[:, None] == torch.tensor(blend.classes), as_tuple=True)
    if not len(rows):
        return torch.zeros(())
    similarities = normalize(embeddings[rows]) @ normalize(torch.tensor(blend.get_prototypes())).T
    return cross_entropy(similarities / TEMPERATURE, targets)


@torch.no_grad()
def build_upload(embeddings: torch.Tensor, labels: torch.Tensor) -> Upload:
    """Average each class. Change a class's samples by three or more at a time, for privacy."""
    counts = torch.bincount(labels)
    classes = torch.nonzero(counts >= MIN_SAMPLE_COUNT).flatten().tolist()
    prototypes = [embeddings[labels == label].mean(dim=0).numpy() for label in classes]
    return create_upload(SPACE, classes, counts[classes].tolist(), prototypes)


def main() -> None:
    site_id, ca, *urls = sys.argv[1:]
    features, labels = read_samples()
    torch.set_num_threads(1)
    torch.manual_seed(0)
    encoder = nn.Sequential(nn.Linear(FEATURE_COUNT, 64), nn.ReLU(), nn.Linear(64, DIMENSION))
    counter = nn.Linear(DIMENSION, CLASS_COUNT)
    optimizer = torch.optim.Adam([*encoder.parameters(), *counter.parameters()], lr=0.003)
    token, state_path = os.environ["PROTOBLEND_TOKEN"], Path(site_id, "client.sqlite")

    with SiteClient(site_id, token, urls, ca=ca, state_path=state_path) as client:
        for round_index in range(ROUND_COUNT):
            blend = client.last_blend
            for _ in range(STEPS_PER_ROUND):
                embeddings = encoder(features)
                loss = cross_entropy(counter(embeddings), labels)
                if blend and blend.space == SPACE:
                    weight = min(1, round_index / WARM_UP_ROUND_COUNT)
                    loss = loss + weight * compute_contrastive_loss(embeddings, labels, blend)
                optimizer.zero_grad()
                loss.backward()
                optimizer.step()
            blend = client.run_round(build_upload(encoder(features), labels)).blend
            error = (counter(encoder(features)).argmax(dim=1) - labels).abs().float().mean()
            print(f"round {blend.round}: {len(blend.classes)} classes, training MAE {error:.3f}")


if __name__ == "__main__":
    main()
