package saves

import (
	"encoding/json"
	"io"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

// On a link, the keeper sends one Answer with Hello set. The member then sends saves, and the keeper
// answers each once it is synced. A refusal ends the link.

// Answer is what a keeper tells its member.
type Answer struct {
	Hello   *mirror.Hello  `json:"hello,omitempty"`
	Refusal *fleet.Refusal `json:"refusal,omitempty"`
	// Base is the entry that the mirror's log begins after, and Full is set at its size limit.
	Base fleet.Index `json:"base,omitempty"`
	Full bool        `json:"full,omitempty"`
	// Share is the most that the mirror may take of the keeper's disk just now, if there is a limit.
	Share diskshare.Rate `json:"share,omitzero"`
}

// WriteAnswer sends an answer.
func (s Salt) WriteAnswer(w io.Writer, a Answer) error {
	text, _ := json.Marshal(a) // strings and numbers always encode
	_, err := w.Write(s.Wrap(text))
	return err
}

// ReadAnswer returns the next answer, and its refusal as an error.
func (s Salt) ReadAnswer(r io.Reader) (a Answer, _ error) {
	frame, err := s.Read(r)
	if err == nil {
		err = json.Unmarshal(frame.Payload(), &a)
	}
	if err == nil && a.Refusal != nil {
		err = a.Refusal
	}
	return a, err
}
