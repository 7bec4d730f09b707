package fleet

import (
	"crypto/sha256"
	"encoding/hex"
)

// ClientCA has the certificates of a tenant's own authorities, as PEM. The certificates that those issue open the
// cluster's client port, and nothing else. It is empty if only the fleet's own do.
type ClientCA string

// ClientCASum stands for a ClientCA where its text would be too long. It is empty if that is.
type ClientCASum string

// Sum is the same for equal texts.
func (ca ClientCA) Sum() ClientCASum {
	if ca == "" {
		return ""
	}
	sum := sha256.Sum256([]byte(ca))
	return ClientCASum(hex.EncodeToString(sum[:16]))
}
