# A witness of the log's position, for detection only

## Problem

A volume snapshot is a valid earlier state of its node, with the same inode numbers and times. If a majority returns to snapshots beside a lagging replica,
the shard continues without acknowledged writes. No rule over the volumes can tell that from a restart before those writes.

## Design

It was built, tested and withdrawn. The node writes each durable position to a second file outside the volume, without a sync. A log that ends before that position counts as a copy, for
which [recovery](../docs/recovery.md) already has its rules. The file is keyed by the cluster id, so a declared restore ignores it.

| Option | Verdict |
| --- | --- |
| Also skip the recovery if the witness equals the log | Rejected. It would let a restarted process vote while another voter is down. But stop a node on machine A, snapshot its volume, run it on B, and restore the snapshot on A: the witness equals the old log, and the node votes twice. So does a virtual machine that returns to an image with its memory. Today one old disk is harmless in both cases |
| Store the boot id too | Needed only for that skip. A position is never ahead of an intact log, whatever has happened to the machine |
| Map the file into memory | A full `tmpfs` then ends the process with a signal. A write is one system call per group commit, after two fsyncs |
| One file per cluster and node | Every short-lived cluster would leave files in memory. One per advertised address is bounded |

## Why it was withdrawn

An independent model-run test on real processes found these faults.

| Fault | Cause |
| --- | --- |
| An upgrade, the documented downgrade and a second upgrade stop every shard | The stale witness marks all current logs as copies |
| Two snapshots from while their nodes were drained lose writes despite the detection. Archives, which need no witness, do too | `ControlPlane` ends the loss by the snapshot's old map. That is [fixed](bugs/copies-from-a-drain.md) |
| A second return to a snapshot passes | The detection lowers the witness |
| A snapshot from before a restore, or of a new node's empty log, passes | The witness has another cluster id, or is ignored |

## Limits of the design

The default directory is lost with a reboot or a container. A snapshot from before the node's log was erased can have a higher position, and passes too.
