"""The site model: labelled samples and blends in, counts out."""

from protoblend.site.model.estimator import SiteModel

__all__ = ["SiteModel"]
