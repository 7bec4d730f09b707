package ledger

// Voters is how many replicas vote, as far as this one knows. After a rescue that is fewer than there
// are operators. It is zero while the replica does not run.
func (s *Store) Voters() (n int) {
	server, err := s.replica.serving()
	if err != nil {
		return 0
	}
	for _, m := range server.Cluster().Members() {
		if !m.IsLearner {
			n++
		}
	}
	return n
}
