"""The one CSV reader, for sensor rows, labels, site lists and fleets. It never looks ahead."""
