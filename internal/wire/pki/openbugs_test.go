package pki

import (
	"errors"
	"testing"

	"requorum/internal/lab/known"
)

func TestARevokedAdminCannotGoOnAsAClient(t *testing.T) {
	key, authority := newKeyAndAuthority(t)
	dana := Identity{Role: Admin, Name: "dana"}
	fetched := leafOf(t)(authority.AskedBy(dana).Sign(key, TenantOf("shop", "uid")))
	var result error
	if (Revoked{dana.String()}).Check(fetched) == nil {
		result = errors.New("the client's certificate is still accepted")
	}
	known.Bug{Name: "a-revoked-admin-goes-on-as-a-client", Symptom: "still accepted"}.Always(t, result)
}
