package fleet

// ID tells one fleet's ledger and volumes from another's. It comes from the fleet's certificate
// authority, so every part knows it, and it outlives the ledger.
type ID string
