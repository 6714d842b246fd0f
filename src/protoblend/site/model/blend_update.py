"""`apply_blend`: how a blend changes a site's state."""

from protoblend.protocol.blends import Blend
from protoblend.site.model.coordinates import convert_blend, convert_deviations
from protoblend.site.model.fitting import choose_blend
from protoblend.site.model.history import (
    BlendHistory,
    choose_context,
    decay_support,
    remove_voided_parts,
)
from protoblend.site.model.state import ModelState
from protoblend.site.model.state_fit import collect_data


def apply_blend(state: ModelState, blend: Blend) -> ModelState:
    """A blend of another space is ignored, and repeating one has no effect."""
    encoder, previous = state.encoder, state.history
    if blend.space != encoder.space:
        return state
    history, is_new_round = previous, previous is None or previous.round != blend.round
    if history and is_new_round:
        history = remove_voided_parts(history, state.tags_digest, blend)
    latest = None if state.mode == "none" else convert_blend(blend, encoder)
    if latest is None:
        return state._replace(history=history and history.apply_empty_blend(blend.round))
    if history and history is previous and history.is_minor_update(blend.round, latest):
        return state
    context, retained = choose_context(history, state.tags_digest, blend), None
    if history and not is_new_round:
        context, retained = history.context, history.retained
    elif history:
        best = choose_blend(collect_data(state._replace(history=history))) or history.latest
        retained = decay_support(best, blend.round - history.round)
    deviations = convert_deviations(blend, encoder)
    return state._replace(history=BlendHistory(blend.round, context, latest, retained, deviations))
