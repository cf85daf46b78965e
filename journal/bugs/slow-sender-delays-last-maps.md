# A slow sender delays the last maps

Open, and seen only in the model. One host's outbound link turns ten times slower in a disk-bound rollup with four blocks a split. The limit is 22.6 s.

| Seeds 101 to 108 | Seconds |
|---|---|
| Copies on peers | 22.2, 22.3, 23.2, 22.0, 22.1, 21.8, 22.1, 22.1 |
| [Replicas in storage](../decisions/shuffle-replicas.md) | 23.2, 23.1, 22.8, 22.3, 22.6, 22.1, 21.8, 22.5 |

The time goes to the maps, not to the shuffle, which ends 0.6 s after them. Of the first four seeds, each run over the limit had backups, and the others had none.
The link was found slow equally early. The cause is not known. Uploads to storage use links without being reported as transfers, which may matter.
