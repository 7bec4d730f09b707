package api

import (
	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// Doubt asks a member for a sign of life, and tells it of a peer that keeps a gateway's clients waiting.
var Doubt = rpc.New[DoubtRequest, rpc.None]("member/doubt", pki.Platform)

// DoubtRequest names that peer by its peer address, or none.
type DoubtRequest struct {
	Cluster fleet.ClusterName `json:"cluster"`
	Peer    string            `json:"peer,omitzero"`
}

// TellDoubts gives an operator the peers that the members on an agent's volumes have asked for a sign of life, in vain so far.
var TellDoubts = rpc.New[map[fleet.VolumeID][]fleet.MemberID, rpc.None]("operator/doubts", pki.Agent)
