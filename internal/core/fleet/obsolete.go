package fleet

// Obsolete is the type of a field that an earlier release stored. It is read and never written, so
// that the ledger does not take it for a later release's.
type Obsolete struct{}

// UnmarshalJSON drops the value.
func (*Obsolete) UnmarshalJSON([]byte) error { return nil }
