package member

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/status"
)

func TestARenewalThatIsRefusedOverJSONHasTheCodeThatPatroniReads(t *testing.T) {
	t.Parallel()
	p := newCluster(t).form(1)[0] // with no lease, so its gate is shut
	eventually(t, func() error { return p.web(http.MethodGet, "/livez", "") })
	refusal := status.Convert(p.web(http.MethodPost, "/v3/lease/keepalive", `{"ID":1}`)).Message()
	require.Regexp(t, `^\{"error":\{"code":14,"message":"requorum: [^"]+","grpc_code":14,"http_code":503\}\}\n$`, refusal)
}
