"""Four ways to keep small cohorts that no tag marks in the reference set, at the same set size.

    python -m benchmarks.alternatives.small_cohorts

All but the last replace the share of the set that goes to sites of a rare shape. See
journal/reference-set.md.
"""

import itertools
from unittest import mock

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.accuracy.reference_set import ALL_PAIRS, create_study, parse_options
from protoblend.aggregation import PreparedRound, references
from protoblend.aggregation.peer.search.distances import decode_distances
from protoblend.protocol.rounds import RoundRecord


def promote_sites(scores):
    """Within the block, the labelled sites with the lowest `scores` are reference sites."""
    ranks = np.argsort(np.argsort(scores))
    return mock.patch.object(references, "_measure_frequencies", return_value=ranks)


def compare_designs(study, uploads):
    labelled = {site_id: upload for site_id, upload in uploads.items() if upload.classes}
    blends = {"all pairs": study.compute_blends(uploads, parameters=ALL_PAIRS)}
    with mock.patch.object(references, "_RARE_SHARE", 0):
        blends["tags alone"] = study.compute_blends(uploads)
        first_pass = PreparedRound(RoundRecord(round=1), uploads, "", study.process_count)
    # Every node would place all its sites, and then exchange and prepare the remote ones.
    remoteness = np.empty(len(labelled))
    for tile in first_pass.plan_tiles(labelled, study.process_count):
        space = (blender := tile.create_blender())._space
        distances = decode_distances(space.cells._search.find_nearest(blender._rows, 1))
        remoteness[tile.rows] = distances / blender._compute_limits(slice(None), space.fleet)
    with promote_sites(-remoteness):
        blends["second pass of remote sites"] = study.compute_blends(uploads)
    # A site with little support would set a tag, which takes effect in the next round.
    supports = {
        blend.site_id: max(blend.support, default=0)
        for tile in first_pass.plan_tiles(labelled)
        for blend in tile.compute_blends()
    }
    with promote_sites([supports[site_id] for site_id in labelled]):
        blends["tag set by the site"] = study.compute_blends(uploads)
    return blends | {"rare shapes": study.compute_blends(uploads)}


def main():
    options = parse_options(__doc__)
    for generator, scenario_name in itertools.product(options.generators, options.scenarios):
        study = create_study(generator, scenario_name, options)
        blends = compare_designs(study, study.tag_uploads(is_tagged=False))
        study.print_errors(f"{generator} {scenario_name}", blends)


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
