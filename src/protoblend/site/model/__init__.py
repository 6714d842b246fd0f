"""The site model, which predicts counts from labelled samples and blends."""

from protoblend.site.model.estimator import CountEstimates, SiteModel
from protoblend.site.model.state import Mode

__all__ = ["CountEstimates", "Mode", "SiteModel"]
