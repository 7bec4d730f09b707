package history

import "strings"

// Cause says in a few words why a request got no answer.
func (o Op) Cause() string {
	mentions := func(words string) bool { return strings.Contains(o.Error, words) }
	switch {
	case mentions("EOF"), mentions("connection reset"), mentions("broken pipe"), mentions("transport is closing"):
		return "connection cut"
	case mentions("connection refused"):
		return "connection refused"
	}
	if _, description, ok := strings.Cut(o.Error, " desc = "); ok {
		return description
	}
	return o.Error
}
