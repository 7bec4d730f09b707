package gateway

// stranded reports whether a cluster has clients here, and every member of it is late with its word.
func (p *pool) stranded() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, b := range p.backends {
		if p.now-b.heard <= lateAfter {
			return false
		}
	}
	return p.clients > 0
}
