package backup

import "testing"

// Contract is for a kind of store whose server imports this package.
func Contract(t *testing.T, location string) { contract(t, open(t, location)) }
