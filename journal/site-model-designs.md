# A shared encoder, or one that each site trains

## Problem

Each site keeps its own model, yet prototypes must stay comparable. FedAPA trains an encoder at each
site, and holds the sites together with a contrastive loss. The alternative is one fixed, versioned
encoder, with a counter that each site fits.

## Options

Both use the same counter, the same blends and the same samples, so only the encoder differs.

- **(a) Shared.** The identity, so no information is lost.
- **(b) Trained.** An affine encoder that starts as the identity. Each round it takes 20 gradient
  steps on cross-entropy plus a prototype contrastive loss (temperature 0.5, 10 warm-up rounds).

MAE in round 50 of drift, about 40 sites, 4 new labels a site and round. The figure without blends
is in brackets.

| Fleet | (a) | (b) | Spread between sites, round 50 over 1: (a), (b) |
|---|---|---|---|
| `latent`, seed 1 | 0.431 (0.434) | 0.447 (0.448) | 1.02, 0.97 |
| `latent`, seed 101 | 0.576 (0.575) | 0.594 (0.593) | 1.04, 0.58 |
| `latent`, seed 201 | 0.443 (0.449) | 0.456 (0.456) | 1.33, 0.69 |
| `multipath`, seed 101 | 0.675 (0.680) | 0.723 (0.723) | 2.16, 6.81 |
| `multipath`, seed 201 | 0.710 (0.714) | 0.760 (0.758) | 1.39, 3.27 |

The rows of seeds 1 and 101 predate the wider peer cutoff.

## Choice

(a) is the default: it is 3% to 7% better in all five runs. With (b), sharing gains nothing by round
50, and error creeps up on `multipath`. A likely cause is that the encoder is fitted to the samples
from which the counter then estimates its noise, and that each site's space moves on its own.

(b) stays selectable as `create_encoder(..., trains_locally=True)`. Its learning rates were not
tuned, and a nonlinear encoder was not tried, so this does not rule out that training helps on raw
CSI. `examples/pytorch_site.py` shows how to bring such an encoder.
