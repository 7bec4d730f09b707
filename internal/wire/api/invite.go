package api

import (
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// InviteToRedial has a member tell some of its clients to make their next calls on a new connection. Unlike AskToRedial, it ends no stream.
var InviteToRedial = rpc.New[RedialRequest, rpc.None]("member/invite-to-redial", pki.Platform)
