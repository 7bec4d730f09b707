package cli

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/wire/pki"
)

func TestRevokeNamesTheNearestToANameThatNobodyUses(t *testing.T) {
	callers := []pki.Identity{{Role: pki.Admin, Name: "sam"}, {Role: pki.Agent, Name: "dana.lee"}, {Role: pki.Admin, Name: "Dana.Lee"}}
	require.Empty(t, doubtAbout(pki.Identity{Role: pki.Admin, Name: "dana.lee"}, slices.Clone(callers)))
	for _, slip := range []pki.Identity{{Role: pki.Viewer, Name: "dana.lee"}, {Role: pki.Admin, Name: "danalee"}} {
		require.Contains(t, doubtAbout(slip, slices.Clone(callers)), "admin/Dana.Lee")
	}
}
