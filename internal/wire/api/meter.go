package api

import (
	"time"

	"requorum/client"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// What any operator answers about the fleet's activity.
var (
	// ListCopies returns the copies that a cluster's members are receiving. It needs no ledger quorum.
	ListCopies = rpc.New[fleet.ClusterName, []client.Copy]("admin/copies", pki.Admin, pki.Viewer)
	// GetTop needs none either.
	GetTop   = rpc.New[rpc.None, client.Top]("admin/top", pki.Admin, pki.Viewer)
	GetUsage = rpc.New[UsageRequest, client.Usage]("admin/usage", pki.Admin, pki.Viewer)
	// TellTraffic is called by each gateway every TrafficEvery, since a gateway has no port that could be scraped.
	TellTraffic = rpc.New[Traffic, rpc.None]("operator/traffic", pki.Platform)
)

// UsageRequest names a period. It lasts up to now if Until is zero.
type UsageRequest struct {
	Since time.Time `json:"since"`
	Until time.Time `json:"until,omitzero"`
}

// TrafficEvery is as often as Prometheus usually scrapes.
const TrafficEvery = 15 * time.Second

// Traffic is a gateway's figures.
type Traffic struct {
	// Host tells apart gateways that have one certificate.
	Host string     `json:"host"`
	Zone fleet.Zone `json:"zone,omitempty"`
	// Connections are open now. Admitted and TurnedAway count from the gateway's start.
	Connections int   `json:"connections"`
	Admitted    int64 `json:"admitted"`
	TurnedAway  int64 `json:"turnedAway"`
	// Stranded counts the clusters that have clients here, and no member that answers.
	Stranded int `json:"stranded"`
}
