# A payroll has a name and a record on disk, so that it can be run again

**Topic.** Commands and operations.

**Decision.** A payroll is known by its name, its contents are checked against that name, and every request is recorded on disk
before it is sent. Running the same payroll again pays nobody twice.

**Status.** Superseded by [payrolls on once-keys](payrolls-on-once-keys.md). Until then it was in force, but for [the record](a-payroll-without-a-record.md). The name and its check stand. Request ids are [now derived](a-payroll-without-a-record.md), and
the record is only a cache.

**Key numbers.** Requests are recorded and sent in waves of 256. Nothing here was measured.

## The problem

Whoever sees a payroll die halfway runs it again, perhaps after editing or renaming the file. This is
reasoned from the promises; nothing here was measured.

## Choices

**Requests are recorded, not derived.** Ids derived from the file would need no record, but an id
carries its time and a request expires within a minute of it. A run an hour later needs new ids for
whatever was never sent, and only a record, or a certified abort of each old id, says which those are.

**A payroll has a name, and its contents are checked against it.** Remembering it by contents alone
takes an edited file for a new payroll, and pays the unedited lines twice. By name alone, a copy is
paid twice. So a known name with other contents is refused, and so are known contents under a new
file name. To pay the same file next month there is `--name`. A flag such as `--again` was the
alternative, but that command, killed and repeated, would itself pay twice.

**Whole files, not a log.** A log needs a rule for telling a torn tail from damage, and a wrong guess
forgets a request. A wave of 256 requests is one file, replaced before they are sent and again when
they are decided. The price is that a wave waits for its slowest transfer.

**A declined line is not retried unasked.** Its payee may since have been paid some other way.
