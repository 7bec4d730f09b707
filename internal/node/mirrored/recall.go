package mirrored

import (
	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

// A lone voter's mirror begins where the archive ends. If the store has been away, only the log's files reach that far.

const (
	// plainEntries is the longest backlog that is left to Raft's own log, if that has it.
	plainEntries = 10_000
	// The rest goes in pieces of recallPiece, since nothing bounds it but recallBytes. That is half of a mirror's
	// limit: a lone voter whose mirror began full would take no write.
	recallPiece, recallBytes = 4 << 20, 512 << 20
)

// recall sends a mirror that has yet to be aligned the committed entries from the log's files, and returns what it then has.
func (s *Set) recall(l *link, theirs mirror.Hello, exchange func(mirror.Save) error) (mirror.Hello, error) {
	for {
		state, from, plain, far := s.farBack(l, theirs)
		if !far {
			return theirs, nil
		}
		stored, err := s.config.Log.Stored(from, plain, recallBytes)
		if err != nil {
			return theirs, err
		}
		stored = stored.Through(state.Hard.Commit)
		if stored.Base.Index >= plain || !state.Log.Has(stored.Last) || theirs.Log.Last.Index != 0 && stored.Base != theirs.Log.Last {
			return theirs, nil
		}
		for at := stored.Base; at != stored.Last; at = theirs.Log.Last {
			piece := mirror.Save{Hard: state.Hard, After: at, Changes: state.Changes, Config: state.Config}
			if piece.Entries, err = s.config.Log.ReadStored(stored.After(at.Index), recallPiece); err != nil {
				return theirs, err
			}
			if theirs, err = s.sendPiece(l, theirs, piece, exchange); err != nil {
				return theirs, err
			}
		}
	}
}

// farBack reports whether a mirror goes on from before plain, which is as far back as an alignment reaches by itself.
func (s *Set) farBack(l *link, theirs mirror.Hello) (state mirror.State, from, plain fleet.Index, far bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	state, from = s.trimmed(), theirs.From
	if theirs.Log.Last.Index != 0 {
		from = theirs.Log.Last.Index
	}
	plain = max(state.Log.Base.Index, state.Hard.Commit-min(state.Hard.Commit, plainEntries))
	return state, from, plain, from < plain && l.synced == 0 && !state.Outrun(theirs)
}
