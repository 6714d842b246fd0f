"""The site model, which predicts counts from labelled samples and blends."""

from protoblend.site.model.counting.classifier import CountEstimates
from protoblend.site.model.estimator import SiteModel
from protoblend.site.model.state import Mode

__all__ = ["CountEstimates", "Mode", "SiteModel"]
