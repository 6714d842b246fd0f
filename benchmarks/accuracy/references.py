"""scikit-learn models to compare with: local ones, and central ones that see all raw rows.

Results are cached by a hash of the fleet.
"""

import hashlib
import json
import warnings
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from protoblend.evaluation.sources import FleetSource, SiteData
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.runtime.files import write_file

# Increment this when a model changes.
_CACHE_VERSION = 1
LOCAL_MODELS = ("ridge", "kernel ridge", "svr", "neighbours", "extra trees", "boosted")
CENTRAL_MODELS = ("ridge", "boosted", "ridge, centred", "boosted, centred")


def measure_references(
    sites: Sequence[SiteData],
    cache_directory: Path,
    local_models: Sequence[str] = LOCAL_MODELS,
    central_models: Sequence[str] = CENTRAL_MODELS,
) -> dict[str, list[float]]:
    """Return the MAE of each site that has test rows, by `local MODEL` and `central MODEL`."""
    digest = hashlib.sha256(repr((_CACHE_VERSION, local_models, central_models)).encode())
    for site in sites:
        labels = site.train_labels, site.test_labels
        for values in (site.train_features, *labels, *_list_unlabelled_rows(site)):
            digest.update(values.tobytes())
    path = cache_directory / f"{digest.hexdigest()[:32]}.json"
    if not path.exists():
        targets = [site for site in sites if len(site.test_labels)]
        maes = {
            f"local {name}": [_score_model(name, [site], [site])[0] for site in targets]
            for name in local_models
        }
        maes |= {f"central {name}": _score_model(name, sites, targets) for name in central_models}
        cache_directory.mkdir(parents=True, exist_ok=True)
        write_file(path, json.dumps(maes).encode())
    return json.loads(path.read_text())


def measure_central_trees(fleets: Sequence[FleetSource], cache_directory: Path) -> float:
    """Return the sites' mean MAE with boosted trees on each fleet's raw labelled rows and tags."""
    maes = []
    for fleet in fleets:
        sites = [*map(fleet.load_site, range(fleet.site_count))]
        maes += measure_references(sites, cache_directory, (), ["boosted"])["central boosted"]
    return float(np.mean(maes))


def _list_unlabelled_rows(site: SiteData) -> list[np.ndarray]:
    return [rows for rows in (site.unlabelled_features, site.test_features) if rows is not None]


def _score_model(name: str, sites: Sequence[SiteData], targets: Sequence[SiteData]) -> list[float]:
    """Train on `sites` and return each target's MAE, or NaN without two distinct labels.

    A `centred` model subtracts the mean of each site's unlabelled rows from its features.
    """
    labels = np.concatenate([site.train_labels for site in sites])
    if len(set(labels)) < 2:
        return [np.nan] * len(targets)
    categories = sorted({item for site in sites for item in site.tags.items()})

    def build_inputs(site: SiteData, rows: np.ndarray) -> np.ndarray:
        if name.endswith("centred"):
            unlabelled = np.concatenate(_list_unlabelled_rows(site))
            rows = rows - (unlabelled if len(unlabelled) else site.train_features).mean(axis=0)
        tags = [item in site.tags.items() for item in categories]
        return np.hstack([rows, np.tile(tags, (len(rows), 1))]).astype(np.float64)

    rows = np.concatenate([build_inputs(site, site.train_features) for site in sites])
    model = _create_model(name.removesuffix(", centred"), *rows.shape)
    maes = []
    # The limit covers only loaded libraries, and `_create_model` loads OpenMP.
    with threadpool_limits(1), warnings.catch_warnings(action="ignore"):
        model.fit(rows, labels - labels.mean())
        for site in targets:
            estimates = model.predict(build_inputs(site, site.test_features)) + labels.mean()
            counts = np.rint(estimates).clip(0, CLASS_COUNT - 1)
            maes.append(float(np.abs(counts - site.test_labels).mean()))
    return maes


def _create_model(name: str, row_count: int, feature_count: int):
    from sklearn import ensemble, kernel_ridge, linear_model, neighbors, preprocessing, svm
    from sklearn.pipeline import make_pipeline

    models = {
        "ridge": linear_model.RidgeCV(np.geomspace(1, 1e4, 9)),
        "kernel ridge": kernel_ridge.KernelRidge(0.1, kernel="rbf", gamma=0.25 / feature_count),
        "svr": svm.SVR(C=10),
        "neighbours": neighbors.KNeighborsRegressor(min(5, max(row_count // 5, 1))),
        "extra trees": ensemble.ExtraTreesRegressor(max_features=0.3, random_state=0),
        "boosted": ensemble.HistGradientBoostingRegressor(
            min_samples_leaf=min(20, max(row_count // 10, 1)), early_stopping=False, random_state=0
        ),
    }
    return make_pipeline(preprocessing.StandardScaler(), models[name])
