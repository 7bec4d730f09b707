package api

import (
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// RejoinMember has a running member make a warm Rewrite of its own volume, and go on as the new member (rule 14).
var RejoinMember = rpc.New[message.RewriteRequest, message.MemberState]("member/rejoin", pki.Agent)
