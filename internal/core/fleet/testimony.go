package fleet

import "time"

// Disk is what an etcd data directory holds.
type Disk struct {
	// EtcdCluster and Member come from the log's own metadata.
	EtcdCluster EtcdClusterID `json:"etcdCluster"`
	Member      MemberID      `json:"member"`
	// Log is the history that the directory can reproduce. Where the database is ahead of the log
	// files, or contradicts their tail, it begins and ends at Applied.
	Log Log `json:"log"`
	// Written is the last entry or snapshot in the log files themselves.
	Written Position `json:"written"`
	// Commit is the highest of the hard state's commit, the snapshot and Applied.
	Commit Position `json:"commit"`
	// Applied is the database's consistent index. Revision, Membership and Removed are as of it.
	Applied    Position   `json:"applied"`
	Revision   Revision   `json:"revision"`
	Membership Membership `json:"membership"`
	Removed    []MemberID `json:"removed,omitempty"`
	// History is the number that the last override wrote into the database. It is zero in a frozen member's word.
	History Revision `json:"history,omitempty"`
	// Reached is a revision that Commit is sure to reach. It is worked out only for a cluster that may be blocked.
	Reached Revision `json:"reached,omitempty"`
	// ShortLease is found only in certificates of earlier releases.
	ShortLease time.Duration `json:"shortLease,omitempty"`
	// Changes are the membership entries after Applied, in order.
	Changes []LoggedChange `json:"changes,omitempty"`
	// Bytes is the size of the database.
	Bytes int64 `json:"bytes"`
	// Altered is set, with a fault, if the database is well formed and some row fails its checksum.
	Altered bool `json:"altered,omitempty"`
}

// Testimony is what an agent found on a volume.
type Testimony struct {
	// Volume is the volume that was asked for, and Machine is where it was read.
	Volume  VolumeID  `json:"volume"`
	Machine MachineID `json:"machine"`
	// Identity and Starts come from the manifest. They are zero if there is none.
	Identity Identity `json:"identity"`
	Starts   Starts   `json:"starts"`
	// SealedThrough says that no process on this machine can write to the volume, and that it will
	// never run in this generation or an earlier one. It is set for a volume with a fault too.
	SealedThrough Generation `json:"sealedThrough"`
	// Running is set if the seal is a freeze: the member's process lives on, and Disk is its own word.
	Running bool `json:"running,omitempty"`
	// Fault is why the data is not intact: Empty, Damaged, Foreign or Unchecked. It is OutOfReach if the volume is not mounted.
	Fault *Refusal `json:"fault,omitempty"`
	// Undone is set if the log is intact, and lacks something that its member had promised.
	Undone string `json:"undone,omitempty"`
	// Disk is set if Fault is nil. With a Damaged log or an Altered database it is set too, and
	// describes the part that an override could still use.
	Disk *Disk `json:"disk,omitempty"`
	// LogOnly is what Disk would have been, if the only fault is damage that it took a reading of every row to find.
	// The volume's log is then still evidence, although its database is no base (rule 7).
	LogOnly *Disk `json:"logOnly,omitzero"`
	// Certificate is that of the volume's generation, if it began that as an heir (rule 23). It goes into no other certificate.
	Certificate *Certificate `json:"certificate,omitzero"`
}
