"""The options that name the columns of a CSV file, for `site run` and `evaluate`."""

from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from protoblend.site.agent.columns import ColumnOptions

LabelColumnOption = Annotated[str, typer.Option(metavar="NAME", help="The true counts.")]
TimeColumnOption = Annotated[
    str | None, typer.Option(metavar="NAME", help="Default: time, timestamp or similar.")
]
TimeFormatOption = Annotated[
    str | None,
    typer.Option(
        metavar="FORMAT", help="Such as '%d/%m/%Y %H:%M', excel (day numbers) or seconds."
    ),
]
FeatureColumnsOption = Annotated[
    str | None,
    typer.Option(metavar="NAME,...", help="Default: the numeric columns, except identifiers."),
]
IgnoredColumnsOption = Annotated[
    list[str] | None,
    typer.Option("--ignore-column", metavar="NAME", help="Repeat it, or use commas."),
]


def parse_column_options(
    label: str,
    time: str | None,
    time_format: str | None,
    features: str | None,
    ignored: list[str] | None,
) -> "ColumnOptions":
    from protoblend.site.agent.columns import ColumnOptions

    return ColumnOptions(
        label,
        time,
        time_format,
        features=features.split(",") if features else None,
        ignored=tuple(name for names in ignored or () for name in names.split(",")),
    )
