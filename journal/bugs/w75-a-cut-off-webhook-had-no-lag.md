# W75: a webhook that was cut off reported no lag

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A gateway was cut off with one replica. Five credits stayed undelivered for 110 s, and the lag stayed near 0.

**Cause.** That replica's word that nothing was new cleared the trouble.

**Fix.** With nothing to deliver, only a pulse clears it. If no replica answers, the 503 of `/v1/webhook` has the webhook's error.

**Test.** `a_webhook_reports_a_stalled_shard_for_as_long_as_it_is_stalled`.

**Cost.** None.

An independent test, by a language model, repeated the cut. The lag began after about 20 s, and never fell back.
