package fleet

// Warden is an agent that helps to mint leases while there is no ledger (rule 11).
type Warden struct {
	Machine MachineID `json:"machine"`
	Agent   string    `json:"agent"`
}

// WardenSet is some wardens, any Quorum of which can mint a lease.
type WardenSet struct {
	Wardens []Warden `json:"wardens,omitempty"`
	Quorum  int      `json:"quorum,omitempty"`
}

// WardenSets are all that may be minting.
type WardenSets struct {
	Current WardenSet `json:"current,omitzero"`
	// Earlier have been replaced, and may not have heard that.
	Earlier []WardenSet `json:"earlier,omitempty"`
	// Lost is set by a rebuild of the ledger, which may have named others.
	Lost bool `json:"lost,omitempty"`
}
