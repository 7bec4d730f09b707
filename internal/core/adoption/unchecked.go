package adoption

// Unchecked are the parts of a transaction for which a release of etcd asks no right of its user. The copy's etcd asks for all.
type Unchecked struct {
	// PutOptions are the lease and prev_kv of a put.
	PutOptions bool `json:"putOptions,omitzero"`
	// Nested are the transactions within it.
	Nested bool `json:"nested,omitzero"`
}
