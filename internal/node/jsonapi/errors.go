package jsonapi

import (
	gateway "github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	spb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
)

// streamError has the fields of etcd 3.6 and later, and those of earlier ones. Patroni reads grpc_code,
// and without it takes a renewal that is refused in an outage for a lost lock, even in its failsafe mode.
type streamError struct {
	Code     int32  `json:"code"`
	Message  string `json:"message"`
	GRPCCode int32  `json:"grpc_code"`
	HTTPCode int    `json:"http_code"`
}

func (j BoundedJSON) Marshal(v any) ([]byte, error) {
	chunk, _ := v.(map[string]proto.Message)
	if e, failed := chunk["error"].(*spb.Status); failed {
		v = map[string]streamError{"error": {e.Code, e.Message, e.Code, gateway.HTTPStatusFromCode(codes.Code(e.Code))}}
	}
	return j.JSONPb.Marshal(v)
}
