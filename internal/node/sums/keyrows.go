package sums

// KeyRows are the rows of the key bucket, as of one commit.
type KeyRows struct {
	of    snapshot
	count int64
}

// KeyRows returns them as they are now. The caller closes them.
func (b *Backend) KeyRows() KeyRows {
	s := b.snapshot()
	b.mu.RLock()
	defer b.mu.RUnlock()
	return KeyRows{s, b.digest.Buckets[keyName].Rows}
}

// Each visits them in order, with the share of them that it has then visited. It checks no sum.
func (k KeyRows) Each(visit func(revision, value []byte, done float64) error) error {
	f := k.of.file()
	buckets, err := f.Buckets()
	if err != nil {
		return err
	}
	var visited int64
	return f.Ascend(buckets[keyName], nil, func(revision, value []byte) error {
		visited++
		return visit(revision, value, float64(visited)/float64(max(visited, k.count)))
	})
}

// Close lets their pages be used again.
func (k KeyRows) Close() {
	_ = k.of.Close() // it only read
}
