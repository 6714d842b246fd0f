"""Why a closed round has no blend. After `blend_expired`, clients skip the round."""

from protoblend.protocol.errors import ErrorCode, ProblemError


class LostUploadError(ProblemError):
    def __init__(self, round_number: int) -> None:
        super().__init__(
            ErrorCode.BLEND_EXPIRED,
            f"the blend of round {round_number} is lost: no aggregator holds an intact copy of a "
            "record that it needs",
        )


def create_blend_expired_error(round_number: int) -> ProblemError:
    return ProblemError(
        ErrorCode.BLEND_EXPIRED, f"the uploads and blends of round {round_number} have expired"
    )
