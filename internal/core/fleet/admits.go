package fleet

// Admits reports whether a volume with this last commit may join generation g, which the origin began, with
// its data. Whatever was committed in g is in its history. shared is as for Log.Shows.
func (o Origin) Admits(commit Position, g Generation, shared Index) bool {
	return commit.Term.Generation() == g || o.Log.Shows(commit, shared)
}
