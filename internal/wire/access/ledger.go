package access

import "net/http"

// Direct returns the operators' addresses and the client's connections, for calls that must reach
// each operator by itself, as those about the ledger's own replicas do.
func (c *Client) Direct() (*http.Client, []string) { return c.http, c.operators }
