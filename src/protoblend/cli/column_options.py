"""The options that name the columns of a CSV file, for `site` and `evaluate`."""

from datetime import UTC, datetime, tzinfo
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from protoblend.csv_input.columns import ColumnOptions

LabelColumnOption = Annotated[str, typer.Option(metavar="NAME", help="The room's true occupancy.")]
TimeColumnOption = Annotated[
    str | None, typer.Option(metavar="NAME", help="Default: time, timestamp or similar.")
]
DateColumnOption = Annotated[
    str | None, typer.Option(metavar="NAME", help="The date of a time of day. Default: date.")
]
TimeZoneOption = Annotated[
    str | None,
    typer.Option(metavar="ZONE", help="Of times without an offset: Europe/Paris, or +01:00."),
]
FiltersOption = Annotated[
    list[str] | None,
    typer.Option("--where", metavar="COLUMN=VALUE", help="Read only these lines. Repeatable."),
]
IgnoredLinesOption = Annotated[
    list[str] | None,
    typer.Option("--ignore-line", metavar="PATTERN", help="Skip lines such as 'config,*'."),
]
DecimalCommaOption = Annotated[
    bool, typer.Option("--decimal-comma", help="Read 1,234 as a fraction. Semicolons imply it.")
]
TimeFormatOption = Annotated[
    str | None,
    typer.Option(
        metavar="FORMAT", help="Such as '%d/%m/%Y %H:%M', excel (day numbers) or seconds."
    ),
]
FeatureColumnsOption = Annotated[
    str | None,
    typer.Option(metavar="NAME,...", help="Default: every column without another role."),
]
IgnoredColumnsOption = Annotated[
    list[str] | None,
    typer.Option("--ignore-column", metavar="NAME", help="Repeat it, or use commas."),
]


def parse_column_options(
    *,
    label: str,
    time: str | None,
    date: str | None,
    time_format: str | None,
    time_zone: str | None,
    features: str | None = None,
    ignored: list[str] | None,
    filters: list[str] | None,
    ignored_lines: list[str] | None,
    has_decimal_comma: bool,
) -> "ColumnOptions":
    from protoblend.csv_input.columns import ColumnOptions

    if invalid_filters := [text for text in filters or () if "=" not in text]:
        message = f"{invalid_filters[0]!r} is not COLUMN=VALUE"
        raise typer.BadParameter(message, param_hint="--where")
    if time_format and "%" not in time_format and time_format not in ("excel", "seconds"):
        message = f"{time_format!r} is not excel, seconds or a format such as '%d/%m/%Y %H:%M'"
        raise typer.BadParameter(message, param_hint="--time-format")
    if time_format and ("%I" in time_format) != ("%p" in time_format):
        message = f"{time_format!r} needs both %I and %p for hours up to 12, or else %H alone"
        raise typer.BadParameter(message, param_hint="--time-format")
    return ColumnOptions(
        label=label,
        time=time,
        date=date,
        time_format=time_format,
        time_zone=parse_time_zone("--time-zone", time_zone),
        features=features.split(",") if features else None,
        ignored=tuple(ignored or ()),
        filters=tuple(text.partition("=")[::2] for text in filters or ()),
        ignored_lines=tuple(ignored_lines or ()),
        has_decimal_comma=has_decimal_comma,
    )


def parse_time_zone(option_name: str, name: str | None) -> tzinfo | None:
    import zoneinfo

    if not name:
        return None
    try:
        if name == "UTC" or name[0] in "+-":
            return datetime.strptime(name.replace("UTC", "Z"), "%z").tzinfo or UTC
        return zoneinfo.ZoneInfo(name)
    except (ValueError, OSError, zoneinfo.ZoneInfoNotFoundError):
        raise typer.BadParameter(
            f"{name!r} is neither an offset such as +01:00 nor a zone of this system's tzdata",
            param_hint=option_name,
        ) from None
