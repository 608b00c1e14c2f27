# Where the time goes at full size

## Question

On 64 separate four-core servers, which stage of a commit and which machines take the time in `saltgrove-faults.toml` at scale 1? One host cannot
answer it: it carries half the load at most, has no network, and has too few nodes to show what grows with the cluster. A run at a tenth of the size rehearses the method.
