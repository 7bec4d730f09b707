package fleet

import "time"

// The limit on the tenants' leases that an override revokes. The gates stay shut for as long as the
// longest of those, so the most is what a person could mean to wait.
const (
	DefaultRevokeLeases = time.Minute
	MaxRevokeLeases     = 24 * time.Hour
)

// Revocation asks a rewrite to revoke tenants' leases. An override goes back in time, so a lock that
// was released, or has passed to another holder, would otherwise come back with its lease alive.
type Revocation struct {
	// UpTo is the longest TTL that is revoked.
	UpTo time.Duration `json:"upTo"`
	// After is the generation that was given up. It tells a repeat of this revocation from a later one.
	After Generation `json:"after"`
	// GivenUp is the longest TTL among the leases of the writes that are given up, as far as a volume shows
	// them. They vanish with those writes, so their holders are waited for too.
	GivenUp time.Duration `json:"givenUp,omitempty"`
}

// TenantLease is one of etcd's own leases, which a tenant's client holds.
type TenantLease struct {
	ID int64 `json:"id,string"`
	// TTL is in seconds, as it was granted.
	TTL int64 `json:"ttl"`
	// Keys are the newest of its KeyCount keys. Bytes that are not UTF-8 are escaped, as \xff.
	Keys     []string `json:"keys"`
	KeyCount int      `json:"keyCount"`
	// InDoubt is set if a request in the log may have ended it. Only the agent that read it needs that.
	InDoubt bool `json:"-"`
}

// TenantLeases is what an override would do to the leases in the data that it rebuilds from.
type TenantLeases struct {
	// Revoked counts those within the limit, and LongestRevoked is the longest TTL among them, in seconds.
	Revoked        int   `json:"revoked"`
	LongestRevoked int64 `json:"longestRevoked"`
	// Kept are the others, shortest first. KeptCount is how many there are, listed or not.
	Kept      []TenantLease `json:"kept"`
	KeptCount int           `json:"keptCount"`
	// Lost are the leases over the limit that were granted or given keys in the lost writes, with those keys, as far as a copy
	// shows them. Nobody waits for their holders. LongestLost is the longest TTL among those within it, which are waited for.
	Lost        []TenantLease `json:"lost,omitzero"`
	LostCount   int           `json:"lostCount,omitzero"`
	LongestLost int64         `json:"longestLost,omitzero"`
	// Partial is set if the database was too large to read in time, so that older keys may be missing.
	Partial bool `json:"partial,omitempty"`
	// Unread is set if some log or the archive could not be read to its end, so that leases may be missing from every figure.
	Unread bool `json:"unread,omitempty"`
}
