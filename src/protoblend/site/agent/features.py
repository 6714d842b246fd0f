"""Matches the input's columns to the features and the encoder that the site has saved."""

import logging
import re
from typing import TextIO

from protoblend.csv_input.columns import ColumnOptions
from protoblend.csv_input.names import format_names
from protoblend.csv_input.rows import RowReader
from protoblend.runtime.text import normalize_name
from protoblend.site.agent.source_check import check_sources
from protoblend.site.encoder import (
    MAX_FEATURE_COUNT,
    FeatureEncoder,
    MissingEncoder,
    create_encoder,
    is_untrained_encoder,
)
from protoblend.site.spaces import is_same_encoder
from protoblend.site.state.store import SiteStore

_UNSAVED_NAME = re.compile(r"label|time|unnamed column \d+")
_NUMBER = re.compile(r"\d+")

_logger = logging.getLogger("protoblend.site")


def open_reader(stream: TextIO, options: ColumnOptions, store: SiteStore) -> RowReader:
    """Read the header. Only a site whose columns this version has chosen refuses an ambiguity.

    Once it has read its first rows, a time on a pipe that turns ambiguous does not stop it either.
    """
    settings = store.settings
    if settings.feature_names:
        # The SDK saves them as they were passed.
        settings.feature_names = list(map(normalize_name, settings.feature_names))
    if not (settings.feature_names or (store.model and store.model.can_predict)):
        settings.column_check = "pending"
    saved_names, is_strict = settings.feature_names or [], settings.column_check != "none"
    if is_strict and stream.seekable():
        check_sources(stream, options, saved_names)
    reader = RowReader(stream, options, saved_names=saved_names, is_strict=is_strict)
    reader.refuses_ambiguous_times &= reader.is_file or settings.column_check == "pending"
    return reader


def match_features(
    reader: RowReader, options: ColumnOptions, store: SiteStore, encoder: FeatureEncoder | None
) -> FeatureEncoder:
    """Select the features in `reader` and `store`, and return the encoder for them.

    `encoder` is the user's choice. Without one, the saved encoder stays in use.
    Raises `ValueError` if the input does not fit the encoder or the saved samples.
    """
    model = store.model if store.model and store.model.can_predict else None
    if encoder is None and store.model and store.has_own_encoder:
        encoder = store.encoder
    if isinstance(encoder, MissingEncoder):
        raise ValueError(f"{encoder.create_error()}. To switch to another, pass --encoder")
    names = _choose_names(reader, options, store, has_samples=model is not None)
    if encoder and not is_untrained_encoder(encoder):
        names = _order_encoder_inputs(names, reader, options, store, encoder)
    # Version 0.1 saved no names, and took every column except `label` and `time` as a feature.
    all_names = [name for name in reader.header.names if not _UNSAVED_NAME.fullmatch(name)]
    saved_names = store.settings.feature_names or all_names
    is_migrated = model and not store.settings.feature_names
    if is_migrated and encoder and len(names) < encoder.feature_count == len(all_names):
        names = all_names
    if len(names) > MAX_FEATURE_COUNT:
        raise ValueError(
            f"the header names {len(names):,} features; the limit is {MAX_FEATURE_COUNT:,}"
        )
    if encoder and encoder.feature_count != len(names):
        raise ValueError(
            f"the header names {len(names)} features; the encoder takes {encoder.feature_count}. "
            "Select them with --feature-columns or --ignore-column"
        )
    # A column that the header still has was not renamed.
    deselected_names = set(store.settings.feature_names or ()).intersection(reader.header.names)
    deselected_names -= {*names, *options.collect_reserved_names()}
    if model and deselected_names and len(names) == len(saved_names):
        raise ValueError(
            f"--feature-columns replaces the feature {format_names(sorted(deselected_names))} of "
            "the saved samples, which the header still has. To use other features, run `protoblend "
            "site reset`; after a rename, also pass the old name as --ignore-column"
        )
    is_rename = options.features is not None and not deselected_names
    is_rename &= not (store.settings.feature_names and set(names) == set(saved_names))
    if store.model:
        _adapt_store(store, names, saved_names, is_rename=is_rename)
    if is_rename and _is_renumbered(names, saved_names):
        store.settings.feature_names = None
    store.set_feature_names(names, is_rename=is_rename)
    reader.select_features(names)
    if unused_names := reader.list_unused_names():
        _logger.info("ignoring the column %s", format_names(unused_names))
    return encoder or create_encoder(len(names))


def _order_encoder_inputs(
    names: list[str],
    reader: RowReader,
    options: ColumnOptions,
    store: SiteStore,
    encoder: FeatureEncoder,
) -> list[str]:
    """Return `names` in the order of a trained encoder's inputs, which may not be the saved one."""
    if options.features is not None:
        return reader.feature_names
    header_order = [name for name in reader.header.names if name in names]
    is_new = not (store.model and is_same_encoder(encoder, store.encoder))
    if is_new and list(dict.fromkeys(header_order)) != names:
        raise ValueError(
            f"the header has the features in another order than the saved {format_names(names)}. "
            "Pass --feature-columns, with the features in the order of the encoder's inputs"
        )
    return names


def _adapt_store(
    store: SiteStore, names: list[str], saved_names: list[str], *, is_rename: bool
) -> None:
    """Give the saved samples and rows the features `names`. Only the next save changes files."""
    assert store.model
    saved_count, has_names = store.model.encoder.feature_count, bool(store.settings.feature_names)
    if saved_count == len(names) and (names == saved_names or is_rename or not has_names):
        return
    is_subset = saved_count == len(saved_names) and set(names) <= set(saved_names)
    if is_subset and (has_names or store.model.can_predict):
        store.select_features([saved_names.index(name) for name in names])
    elif store.model.can_predict:
        raise ValueError(
            f"the header names {len(names)} features; the saved samples have {saved_count}. "
            "After a change of hardware, run `protoblend site reset`"
        )
    else:
        # The recorded rows have other features, so later labels must not match them.
        store.replace_model(store.model.create_successor(create_encoder(len(names))))
        store.settings.feature_names, store.settings.column_check = None, "pending"


def _is_renumbered(names: list[str], saved_names: list[str]) -> bool:
    """Whether the names differ only in their numbers, and those keep their order."""

    def describe_names(names: list[str]) -> tuple[list[list[str]], list[int]]:
        numbers = [list(map(float, _NUMBER.findall(name))) for name in names]
        order = sorted(range(len(names)), key=numbers.__getitem__)
        return list(map(_NUMBER.split, names)), order

    return describe_names(names) == describe_names(saved_names)


def _choose_names(
    reader: RowReader, options: ColumnOptions, store: SiteStore, *, has_samples: bool
) -> list[str]:
    ignored_names = options.collect_reserved_names()
    saved_names = [name for name in store.settings.feature_names or () if name not in ignored_names]
    if options.features is not None:
        # Other names take the saved features' positions, as after a rename.
        is_same_set = set(reader.feature_names) == set(saved_names)
        return saved_names if is_same_set else reader.feature_names
    missing_names = sorted(set(saved_names).difference(reader.header.names))
    if missing_names and has_samples:
        raise ValueError(
            f"the header lacks the feature {format_names(missing_names)} of the saved model. If "
            "columns were renamed, list them in their old order with --feature-columns; after a "
            "change of hardware, run `protoblend site reset`"
        )
    return saved_names if saved_names and not missing_names else reader.feature_names
