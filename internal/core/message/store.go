package message

// StoreGrant is what an agent needs from the operators in order to write to the backup store. None of it is secret.
type StoreGrant struct {
	// Installation tells the fleet from copies of it.
	Installation string `json:"installation,omitzero"`
	// Claim names the last time that a person claimed the operators' store, if one has.
	Claim string `json:"claim,omitzero"`
	// Recipient is the public half of the backup key, if there is one.
	Recipient string `json:"recipient,omitzero"`
	// KeyMissing is set if the store has a key, and the operator can't read it.
	KeyMissing bool `json:"keyMissing,omitzero"`
}
