"""The site model: labelled samples and blends in, counts out."""

from protoblend.site.model.estimator import CountEstimates, SiteModel
from protoblend.site.model.state import Mode

__all__ = ["CountEstimates", "Mode", "SiteModel"]
