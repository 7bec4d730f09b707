package etcddir

// Arriving is the pattern of the name under which etcd receives a snapshot, in its snap directory. The
// mark that package sums keeps there begins with "tmp" too, and is no copy.
const Arriving = "tmp[0-9]*"
