# U18. A renewed certificate was not served

**Status.** Fixed.

**Found by** an independent test, by a language model, from an earlier one's lead. A gateway and a console went on with the old certificate, and would have until it expired. No document said to restart them. See [the script](../scripts/operator/renewed-certificate-is-not-served.sh).

**Cause.** The files were read once.

**Fix.** A thread reads them every 2 s. A pair that does not fit, as between a renewal's two writes, is logged and passed over. No handshake waits for a disk.

**Test.** `access::a_certificate_is_renewed_in_place_and_the_command_can_call_by_its_name`.

An independent test, by a language model, only read the fix. A pair that does not fit is passed over. A chain that is caught half written would be served for 2 s.
