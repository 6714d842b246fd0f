"""The `latent` generator: a statistical latent-variable model of CSI features."""

import functools

from protoblend.simulation.fleets.latent_signal import SiteSignal
from protoblend.simulation.fleets.population import SiteDesign, build_site

generate_site = functools.partial(build_site, SiteDesign(SiteSignal))
