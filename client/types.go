package client

import "time"

// Spec is what is wanted of a cluster. Its fields are those of a cluster in a fleet file, and a zero one means the default.
type Spec struct {
	Members  int               `json:"members,omitempty"`
	Priority int               `json:"priority,omitempty"`
	Labels   map[string]string `json:"labels,omitempty"`
	// Pool names the only machines that it may use. By default those are the ones that joined no pool.
	Pool string `json:"pool,omitempty"`
	// Layout has a zone, rack or machine for each member. It counts only when the cluster is created.
	Layout []string `json:"layout,omitempty"`
	// Mirror is exposed, all or none.
	Mirror string `json:"mirror,omitempty"`
	// Quota and MaxRequest are sizes, such as 8GiB.
	Quota      string `json:"quota,omitempty"`
	MaxRequest string `json:"maxRequest,omitempty"`
	MaxTxnOps  int64  `json:"maxTxnOps,omitempty"`
	// Compaction, Retention and WatchProgress are times, such as 720h.
	Compaction    string `json:"compaction,omitempty"`
	Retention     string `json:"retention,omitempty"`
	WatchProgress string `json:"watchProgress,omitempty"`
	LogLevel      string `json:"logLevel,omitempty"`
	Limits        Limits `json:"limits,omitzero"`
	// Gateway is pass or retry.
	Gateway string `json:"gateway,omitempty"`
	// ClientCA has the PEM certificates of the tenant's own authorities, whose clients the cluster admits too.
	ClientCA string `json:"clientCA,omitempty"`
}

// Limits bound what a cluster's clients may take. A zero field means the default.
type Limits struct {
	// WritesPerSecond and BytesPerSecond are for the whole cluster. The latter is a size, such as 10MiB.
	WritesPerSecond int64  `json:"writesPerSecond,omitempty"`
	BytesPerSecond  string `json:"bytesPerSecond,omitempty"`
	// Connections and Watches are for each member.
	Connections int64 `json:"connections,omitempty"`
	Watches     int64 `json:"watches,omitempty"`
}

// Cluster is one etcd cluster of the fleet.
type Cluster struct {
	Name string `json:"name"`
	// UID tells it from an earlier or later cluster with the same name.
	UID    string `json:"uid"`
	Spec   Spec   `json:"spec"`
	Status Status `json:"status"`
}

// Healthy is the state of a cluster whose members all vote and are caught up.
const Healthy = "Healthy"

// Status is what the operator last saw of a cluster.
type Status struct {
	// State is Creating, Healthy, Degraded, Recovering, Blocked, Disputed, Full, Deleting or Unknown.
	State string `json:"state"`
	// Generation rises with each recovery.
	Generation int `json:"generation"`
	Voters     int `json:"voters"`
	// Bytes is the size of the database.
	Bytes int64 `json:"bytes"`
	// Release is what its voters run, such as 0.2/3f9a12bc. If they run several, commas join those.
	Release string `json:"release,omitempty"`
}

// ClusterList is the answer to a listing, in order of name.
type ClusterList struct {
	Clusters []Cluster `json:"clusters"`
}

// CertificateRequest asks for a certificate that opens one cluster.
type CertificateRequest struct {
	// PublicKey is a PEM block of type PUBLIC KEY. The private key is never sent.
	PublicKey string `json:"publicKey"`
	// User, if set, is the etcd user that the certificate logs in as.
	User string `json:"user,omitempty"`
}

// Certificate is, with the private key, all that an etcd client needs. CACert and Cert are PEM.
type Certificate struct {
	Endpoints []string `json:"endpoints"`
	CACert    string   `json:"cacert"`
	Cert      string   `json:"cert"`
}

// Event is one change that a person or a program made.
type Event struct {
	At time.Time `json:"at"`
	// By is a role and a name, such as admin/dana.
	By string `json:"by"`
	// Cluster is empty for a change to the whole fleet.
	Cluster string `json:"cluster,omitempty"`
	What    string `json:"what"`
}

// EventList has events from the oldest.
type EventList struct {
	Events []Event `json:"events"`
}

// Ticket gives a change its place among the others, so that a copy which arrives late undoes none that came after.
type Ticket struct {
	Ticket string `json:"ticket"`
}

// Upgrade is how far a fleet has come towards the release of the operator that answers.
type Upgrade struct {
	// FleetVersion is the oldest release that may run in the fleet, such as "0.1". It only rises.
	FleetVersion string `json:"fleetVersion"`
	Release      string `json:"release"`
	// Due is set if FleetVersion is behind, and every part runs Release.
	Due bool `json:"due"`
	// Older are the parts that run an older release, and Silent those that did not say.
	Older  []Part `json:"older"`
	Silent []Part `json:"silent"`
}

// Part is an operator, a machine, a member or a gateway.
type Part struct {
	Kind string `json:"kind"`
	Name string `json:"name"`
}

// Authority is the state of the fleet's certificate authority.
type Authority struct {
	// CA is the PEM text that clients should trust. It has two certificates during a rotation.
	CA       string `json:"ca"`
	Rotating bool   `json:"rotating"`
	// InForce has the old authority first during a rotation.
	InForce []Issuer `json:"inForce"`
	// OldUsers are those whom the old authority's retirement would shut out. Afterwards it has the running machines that are shut out.
	OldUsers []OldUser `json:"oldUsers"`
}

// Issuer is one key that signs the fleet's certificates.
type Issuer struct {
	Subject string `json:"subject"`
	KeyID   string `json:"keyId"`
	// IssuedBy is set for a company's intermediate.
	IssuedBy string    `json:"issuedBy,omitzero"`
	Ends     time.Time `json:"ends"`
}

// OldUser is a machine that does not answer, or a gateway, a person or a cluster's client that has shown an old certificate.
type OldUser struct {
	// Kind is machine, gateway, client, admin, provisioner or viewer.
	Kind string `json:"kind"`
	// Name is the cluster's, for a client.
	Name string `json:"name"`
	// User is the etcd user that a client logs in as.
	User string    `json:"user,omitzero"`
	Seen time.Time `json:"seen,omitzero"`
}

// FinishRequest says how to finish an upgrade.
type FinishRequest struct {
	// Version is the one to raise the fleet's to. By default it is the operator's release.
	Version string `json:"version,omitempty"`
	// ConfirmStopped is the caller's word that the parts which don't answer are off.
	ConfirmStopped bool `json:"confirmStopped,omitempty"`
}

// Error is an operator's refusal, or its failure to do the work.
type Error struct {
	// Status is the HTTP status. With 503 a change may still take effect, and is safe to repeat.
	Status int    `json:"-"`
	Reason string `json:"reason"`
	Detail string `json:"detail"`
}

func (e *Error) Error() string { return e.Detail }
