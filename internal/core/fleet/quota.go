package fleet

// DefaultQuotaBytes is how large a cluster's database may grow, unless its spec says otherwise.
const DefaultQuotaBytes = 16 << 30
