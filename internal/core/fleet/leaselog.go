package fleet

// LogPart is a stretch of a volume's or a mirror's log, which is known to be committed up to an index.
type LogPart struct {
	Stretch
	Committed Index `json:"committed"`
}

// Cut is where an override would end a history.
type Cut struct {
	Last Position `json:"last"`
	// Tail takes its source to Last. Lost go on from there, the freshest first.
	Tail []LogPart `json:"tail,omitempty"`
	Lost []LogPart `json:"lost,omitempty"`
}

// End is the last entry that the generation keeps of the history before it.
func (o Origin) End() Position {
	if o.Backup != nil && !o.FromArchive() {
		return o.Backup.Applied
	}
	return o.Log.Last
}

// LeaseLog is all that the entries after one, up to another, asked of tenants' leases and of the rights to revoke them.
type LeaseLog struct {
	After  Position     `json:"after"`
	Last   Position     `json:"last"`
	Events []LeaseEvent `json:"events,omitempty"`
}

// LeaseEvent is a request, which may have been denied. A revocation is one only if it is known to be committed.
type LeaseEvent struct {
	At    Position       `json:"at"`
	Kind  LeaseEventKind `json:"kind"`
	Lease int64          `json:"lease,omitempty"`
	// TTL is a grant's, in seconds, and Key is the one that is put. A deletion may go on from Key to End, as in etcd.
	TTL int64  `json:"ttl,omitempty"`
	Key []byte `json:"key,omitempty"`
	End []byte `json:"end,omitempty"`
	// User is empty for a request with no login. UsersRevision is the one that the login saw.
	User          string `json:"user,omitempty"`
	UsersRevision uint64 `json:"usersRevision,omitempty"`
}

// LeaseEventKind is what a request asked for.
type LeaseEventKind string

// The kinds.
const (
	LeaseGranted  LeaseEventKind = "grant"
	LeaseRevoked  LeaseEventKind = "revoke"
	KeyAttached   LeaseEventKind = "attach"
	KeyReplaced   LeaseEventKind = "replace" // a put that may have taken a key from another lease, for this one or none
	KeyCreated    LeaseEventKind = "create"  // a put that runs only if its key is absent
	KeysDeleted   LeaseEventKind = "delete"
	AuthEnabled   LeaseEventKind = "auth"
	RightsChanged LeaseEventKind = "rights"
)
