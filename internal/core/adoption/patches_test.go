package adoption

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachMemberNeedsThePatchReleaseOfItsOwnMinorVersion(t *testing.T) {
	for versions, needed := range map[string]string{
		"3.5.29": "3.5.30", "3.6.10": "3.6.11", "3.5.36 3.6.0": "3.6.11", "3.7.0 3.5.0": "3.5.30", "3.5.30 3.6.11 3.7.0": "",
	} {
		if refusal := RefuseWithAuth(strings.Fields(versions)); needed == "" {
			require.Nil(t, refusal, versions)
		} else {
			require.ErrorContains(t, refusal, "every member to "+needed, versions)
		}
	}
}
