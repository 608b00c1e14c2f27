# Founding only when no cluster exists

## Problem

`cluster init` leaves a file that permits one founding. A backup from before the first start restores that permission, and with
two empty nodes the founder made a second cluster beside the running one. A joining node also sent its request to each seed in
turn, and was registered by every cluster among them.

## Options

| Found a cluster when | Verdict |
| --- | --- |
| No seed that answers has a cluster | Founds a second one whenever the running nodes are paused or cut off |
| A majority of the seeds answers that it has none | New empty nodes in the list can form that majority |
| The same, after a grace period for the others | A longer outage defeats it |
| Every seed answers that it has none | Chosen |

The cost is that a broken machine in `--join` blocks the founding. That happens once, with an operator present, and the status names
the machine and the remedy. Joining an existing cluster still needs only one answer. Nodes that wait to join now answer control
requests, because they are seeds too.

A join request carries the cluster id that the survey found, so at most one cluster registers the node. A `--join` list that
names no member of the running cluster still cannot reveal it.

## On Kubernetes

All pods share one template, so the permission to found must be stored outside the volumes that it protects.

| Permission | Verdict |
| --- | --- |
| The first pod initializes an empty volume | Founds a second cluster when all volumes are lost |
| The same, until a date in the values | Does so until that date |
| A `pre-install` hook creates the first claim and initializes it | Helm deletes a hook's resource before it creates it, and tools that rerun hooks would delete the data |
| A `post-install` hook sends a request to a waiting node | Needs a new authenticated request, and those tools rerun it too |
| An ordinary job that Helm keeps writes to the first pod's volume | Chosen. A completed job never runs again, and the chart looks it up |

The first pod waits in an init container until the job has renamed the prepared directory, or a node of an existing cluster answers.
