package fleet

// Archive is the furthest that the backup store can take a cluster: a snapshot, and the committed
// entries that follow it with no gap.
type Archive struct {
	// Base has no Key if the entries begin at the cluster's first.
	Base Backup   `json:"base"`
	Last Position `json:"last"`
	// Bytes is the size of them all.
	Bytes int64 `json:"bytes"`
}

// Archived is an Archive, and the revision that it reaches.
type Archived struct {
	Archive
	Revision Revision
	// Beyond is the highest revision that the archive shows past a damaged or missing segment, or zero.
	Beyond Revision
}

// FromArchive reports whether the source is made from the backup store with nothing lost.
func (o Origin) FromArchive() bool { return o.Archived.Index != 0 }

// Beginning is all that a source changes in a snapshot before its log begins, so that it can be done again.
type Beginning struct {
	Generation  Generation `json:"generation"`
	MinRevision Revision   `json:"minRevision,omitempty"`
	Revoke      Revocation `json:"revoke,omitzero"`
}
