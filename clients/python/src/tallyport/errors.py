"""What is raised. An abort and an unknown outcome never are: they are returned."""


class TallyportError(Exception):
    """The base of all of these."""


class InvalidManifest(TallyportError):
    """The text is not a network's manifest, or it was altered."""


class InvalidReceipt(TallyportError):
    """The file proves nothing. `step` is the one in `docs/receipt.md` at which it fails."""

    def __init__(self, step: str, why: str) -> None:
        super().__init__(step, why)
        self.step = step
        self.why = why

    def __str__(self) -> str:
        return f"the receipt proves nothing: {self.why}"


class InvalidWebhook(TallyportError):
    """The message is not one that the gateway has just sent. Do not answer it with a 2xx."""


class Refused(TallyportError):
    """A call was turned down. One that may move money raises this only with a proof.

    `code` is what to match on, such as `unauthorized` or `idempotency_key_reused`, and `next` says
    what to do. With `cursor_too_old`, `resume_after` is where entries go on, beyond those past the
    retention. With `cursor_undone`, it is the last that a resume of the shard has kept.
    """

    def __init__(
        self, status: int, code: str, detail: str, next: str, resume_after: int | None
    ) -> None:
        super().__init__(status, code, detail, next, resume_after)
        self.status = status
        self.code = code
        self.detail = detail
        self.next = next
        self.resume_after = resume_after

    @property
    def is_final(self) -> bool:
        """Whether this key can never pay for this body. A reused one may have paid for another."""
        return self.code in ("idempotency_key_reused", "idempotency_key_undated")

    def __str__(self) -> str:
        return f"{self.code}: {self.detail}. {self.next}"


class Unavailable(TallyportError):
    """A question got no usable answer in time. No call that may move money raises this."""
