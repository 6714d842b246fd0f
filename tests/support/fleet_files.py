"""Small fleet files whose right answers are known by construction."""

import numpy as np


def create_fleet_arrays(site_count=6, feature_count=5, seed=0):
    """Return shuffled, well-separated samples of the classes 0 to 5 at identical sites.

    Site `i` has no training sample of class `i % 6`.
    """
    rng = np.random.default_rng(seed)
    class_means = rng.normal(size=(6, feature_count))
    class_means[:, 0] = np.arange(6)
    arrays = {}
    for split, samples_per_class in (("train", 9), ("test", 4)):
        sites, labels = np.divmod(rng.permutation(site_count * 6 * samples_per_class), 6)
        sites %= site_count
        if split == "train":
            sites, labels = sites[labels != sites % 6], labels[labels != sites % 6]
        noise = 0.05 * rng.normal(size=(len(labels), feature_count))
        arrays[f"{split}_site"] = sites
        arrays[f"{split}_label"] = labels
        arrays[f"{split}_features"] = class_means[labels] + noise
    return arrays


def format_fleet_csv(arrays, start_seconds=1_800_000_000):
    """Return CSV lines with the training rows on one day, and the test rows on the next."""
    feature_names = [f"f{index}" for index in range(arrays["train_features"].shape[1])]
    lines = [",".join(["site", "time", "room_type", "label", *feature_names])]
    for day, split in enumerate(("train", "test")):
        columns = (arrays[f"{split}_{name}"].tolist() for name in ("site", "label", "features"))
        for index, (site, label, features) in enumerate(zip(*columns, strict=True)):
            cells = [site, start_seconds + 86400 * day + index, "bus", label, *features]
            lines.append(",".join(map(str, cells)))
    return lines


def save_fleet_csv(directory, lines):
    path = directory / "fleet.csv"
    path.write_text("\n".join(lines) + "\n")
    return path


def save_fleet(directory, arrays):
    """Write the arrays that are not None, and return the file's path."""
    path = directory / "fleet.npz"
    np.savez(path, **{name: array for name, array in arrays.items() if array is not None})
    return path
