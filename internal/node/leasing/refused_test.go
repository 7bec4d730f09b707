package leasing

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// uninformed operators refuse until they have had the news. The dead one says nothing.
type uninformed struct {
	dead  string
	until time.Time
}

func (u uninformed) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == u.dead {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	status, reply := http.StatusOK, any(struct{}{})
	if time.Now().Before(u.until) {
		status, reply = http.StatusConflict, fleet.Refuse(fleet.Mismatch, "no such volume")
	}
	text, err := json.Marshal(reply)
	return &http.Response{StatusCode: status, Body: io.NopCloser(bytes.NewReader(text))}, err
}

func askForCertificate(t *testing.T, operators uninformed) (time.Duration, error) {
	began := time.Now()
	_, err := ask(t.Context(), NewOperators("", &http.Client{Transport: operators}, five[:3]), "", hedgeAfter, api.SignCertificate, api.SignRequest{})
	return time.Since(began), err
}

func TestADeadOperatorDoesNotHoldUpACallThatTheOthersRefusedAtFirst(t *testing.T) {
	const news = 400 * time.Millisecond
	for _, dead := range five[:3] {
		synctest.Test(t, func(t *testing.T) {
			took, err := askForCertificate(t, uninformed{dead, time.Now().Add(news)})
			require.NoError(t, err)
			require.LessOrEqual(t, took, news+hedgeAfter)
		})
	}
}

func TestACallThatEveryOperatorRefusesEndsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		took, err := askForCertificate(t, uninformed{until: time.Now().Add(time.Hour)})
		require.ErrorContains(t, err, "no such volume")
		require.Zero(t, took)
	})
}
