# The Helm chart

The chart must run a cluster on reclaimable machines without HDFS. No container runtime or kubelet was available, so the image and the pods have never run.

| Question | Options | Choice |
|---|---|---|
| How clients find the leader | A Service with `/health/leader` as readiness; a headless Service | Headless. A standby would never be ready, which blocks a StatefulSet's rolling update, and clients already follow a list of URLs |
| Workers' controller | StatefulSet; Deployment | One Deployment for each pool. A worker keeps nothing that must survive, and a leader forgets one that has left |
| A worker's zone | The node's label through the downward API; a value of the pool | A value, with a node selector. Kubernetes 1.34 does not copy node labels to pods by default |
| The cluster's secret | A file that the worker's user can read; stdin | Stdin, as with systemd, because tasks run as the worker's user. That needs root and three capabilities for the first process, so the pods meet the `baseline` standard and not `restricted` |
| Isolated users | | Not offered: it needs each user's account in the image |

## Checks

`bin/test-chart` passes on kube-apiserver 1.34 with etcd: a strict dry run, an install, an upgrade, the stored values and three refusals. It is not part of `.ci/run`, since it needs four more programs.

The API server accepted a chart whose coordinator could not start: it passed `--coordinators`, which only workers have. That showed when the rendered arguments ran as processes in a private network and mount
namespace, with user 7400, the chart's capabilities and its file modes. After the fix, one coordinator with a `file:` log and one worker committed `examples/Billing.java` over TLS, and the worker left 0.6 s after SIGTERM.
