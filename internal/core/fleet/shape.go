package fleet

import (
	"slices"
	"sort"
)

// These methods never change the log that they are called on, so copies of one may share its runs.

// LogAt returns the log that has no entry after p.
func LogAt(p Position) Log { return Log{Base: p, Last: p} }

// Through returns the log without the entries after an index. Below Base it returns the zero log.
func (l Log) Through(i Index) Log {
	last, ok := l.At(min(i, l.Last.Index))
	if !ok {
		return Log{}
	}
	l.Last, l.Runs = last, slices.Clip(l.Runs[:l.runsThrough(last.Index)])
	if len(l.Runs) == 0 {
		l.Runs = nil
	}
	return l
}

// After returns the log without the entries up to an index. It always keeps Last, if only as its base.
func (l Log) After(i Index) Log {
	base, _ := l.At(min(max(i, l.Base.Index), l.Last.Index))
	cut := LogAt(base)
	if first, ok := l.At(base.Index + 1); ok {
		cut.Runs, cut.Last = append([]Position{first}, l.Runs[l.runsThrough(first.Index):]...), l.Last
	}
	return cut
}

// Past returns the log without what it has in common with any log that ends at an entry: those of that entry's term
// up to it, and all before them.
func (l Log) Past(end Position) Log {
	i := min(end.Index, l.Last.Index)
	if later := slices.IndexFunc(l.Runs, func(run Position) bool { return run.Term > end.Term }); later >= 0 {
		i = min(i, l.Runs[later].Index-1)
	}
	if !l.Has(Position{end.Term, i}) {
		return l
	}
	return l.After(i)
}

func (l Log) runsThrough(i Index) int {
	return sort.Search(len(l.Runs), func(n int) bool { return l.Runs[n].Index > i })
}

// Append returns the log with one more entry.
func (l Log) Append(term Term) Log {
	next := Position{term, l.Last.Index + 1}
	if len(l.Runs) == 0 || l.Last.Term != term {
		l.Runs = append(slices.Clip(l.Runs), next)
	}
	l.Last = next
	return l
}

// Has reports whether the entry is one from Base to Last. Unlike Holds, it assumes nothing below Base.
func (l Log) Has(p Position) bool {
	at, ok := l.At(p.Index)
	return ok && at == p
}

// Shared returns the last entry that both logs have. They then agree on all before it, as Raft's do.
func (l Log) Shared(other Log) (Position, bool) {
	first, last := max(l.Base.Index, other.Base.Index), min(l.Last.Index, other.Last.Index)
	if first > last {
		return Position{}, false
	}
	agreed := sort.Search(int(last-first)+1, func(n int) bool {
		at, _ := l.At(first + Index(n))
		return !other.Has(at)
	})
	if agreed == 0 {
		return Position{}, false
	}
	return l.At(first + Index(agreed-1))
}

// Join returns the log followed by the entries of another that begins where it ends.
func (l Log) Join(next Log) Log {
	runs := next.Runs
	if len(runs) > 0 && len(l.Runs) > 0 && runs[0].Term == l.Last.Term {
		runs = runs[1:]
	}
	l.Runs, l.Last = append(slices.Clip(l.Runs), runs...), next.Last
	return l
}
