# A slow sender delays the last maps

Fixed by [starting reducers before the last maps](../decisions/slot-lending.md), which shortens the job by more than the delay; the delay itself remains. Seen only in the model. One host's outbound link turns ten times slower in a disk-bound rollup with four blocks a split. The limit is 22.6 s.

| Seeds 101 to 108 | Seconds |
|---|---|
| Copies on peers | 22.2, 22.3, 23.2, 22.0, 22.1, 21.8, 22.1, 22.1 |
| [Replicas in storage](../decisions/shuffle-replicas.md) | 23.2, 23.1, 22.8, 22.3, 22.6, 22.1, 21.8, 22.5 |

The time goes to the maps, not to the shuffle, which ends 0.6 s after them. Of the first four seeds, each run over the limit had backups, and the others had none.
The link was found slow equally early. In seed 101, five maps began within 4 s of the fault, have a block on the slow host, and ran until 21 to 22.6 s.
Their backups were refused as `IO_SATURATED` until 20.9 s. `ModelReader.isSlow` ignores `outboundSlowdown`, so the model's reader never leaves a slow sender,
while `ReadAheadStream` races any overdue request. The slow host's uploads now share that link, which probably explains the difference. No fix has been tried.
