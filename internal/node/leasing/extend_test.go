package leasing

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

// ledgerless operators know of no volume.
type ledgerless struct{}

func (ledgerless) RoundTrip(r *http.Request) (*http.Response, error) {
	w, reply := httptest.NewRecorder(), any(pki.Signed{Cert: []byte("extended")})
	if r.URL.Path != api.ExtendCertificate.Path {
		w.WriteHeader(http.StatusConflict)
		reply = fleet.Refuse(fleet.Mismatch, "no such volume")
	}
	err := json.NewEncoder(w).Encode(reply)
	return w.Result(), err
}

func TestAMemberIsRenewedByItsCertificateIfNoOperatorKnowsItsVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := pki.Dir(t.TempDir())
		sign := NewOperators("", &http.Client{Transport: ledgerless{}}, five[:3]).MemberSigner(message.VolumeRef{Volume: "shop.1"}, dir)
		_, err := sign(t.Context(), nil)
		require.ErrorContains(t, err, "no such volume")
		require.NoError(t, os.WriteFile(dir.Cert(), []byte("present"), 0o600))
		signed, err := sign(t.Context(), nil)
		require.NoError(t, err)
		require.Equal(t, "extended", string(signed.Cert))
	})
}
