// Package ticket decides whether a write that a gateway may have sent more than once is applied.
//
// The gateway gives all copies of a write one ticket, and any number of them may reach the log. The first uses the
// ticket up, and the others change nothing. A cluster can't remember tickets for ever. So each has a stamp, which says how
// many the cluster had used before the first copy was sent, and one that is too old for the cluster to be sure is refused.
package ticket

import "encoding/binary"

// Life is how many other tickets may be used between a ticket's stamp and its own use.
const Life = 1 << 15

// Serial numbers the tickets that a cluster has used, from 1.
type Serial uint64

// History is a number that each override changes. An override may forget tickets that were used.
type History uint64

// ID is drawn at random for each write.
type ID [16]byte

// Stamp is a moment in a cluster's use of tickets.
type Stamp struct {
	History History `json:"history"`
	Used    Serial  `json:"used"`
}

// Ticket is the same in every copy of one write.
type Ticket struct {
	ID    ID
	Stamp Stamp
}

// Verdict says what becomes of one copy of a write.
type Verdict int

const (
	// Expired changes nothing. An earlier copy may or may not have been applied.
	Expired Verdict = iota
	// Repeat changes nothing, since an earlier copy has used the ticket.
	Repeat
	// First is applied.
	First
)

// Book has the tickets that a cluster has lately used. It is part of the cluster's data, and the same at every member.
type Book struct {
	now  Stamp
	used map[ID]Serial
}

// NewBook returns one with no ticket.
func NewBook(history History) *Book {
	return &Book{now: Stamp{History: history}, used: map[ID]Serial{}}
}

// Stamp is for a write that has yet to be sent.
func (b *Book) Stamp() Stamp { return b.now }

// Judge also returns the serial under which a repeated ticket was used.
func (b *Book) Judge(t Ticket) (Verdict, Serial) {
	if t.Stamp.History != b.now.History || t.Stamp.Used > b.now.Used || t.Stamp.Used < b.Needless() {
		return Expired, 0
	}
	if serial, found := b.used[t.ID]; found {
		return Repeat, serial
	}
	return First, 0
}

// Note adds a ticket that has been used.
func (b *Book) Note(id ID, serial Serial) {
	b.used[id], b.now.Used = serial, max(b.now.Used, serial)
}

// Needless is the last serial that may be forgotten. A ticket's serial is higher than its stamp, so each of those has expired.
func (b *Book) Needless() Serial { return max(b.now.Used, Life) - Life }

// Forget drops the tickets up to a serial.
func (b *Book) Forget(through Serial) {
	for id, serial := range b.used {
		if serial <= through {
			delete(b.used, id)
		}
	}
}

// Ageing reports whether a gateway that still gives out a stamp should be told a newer one.
func (s Stamp) Ageing(now Stamp) bool {
	return s.History != now.History || s.Used > now.Used || now.Used-s.Used > Life/32
}

// Encode returns the form in which a ticket is logged: its ID, and then its history and its count, each as 8 big-endian bytes.
func (t Ticket) Encode() []byte {
	data := binary.BigEndian.AppendUint64(t.ID[:], uint64(t.Stamp.History))
	return binary.BigEndian.AppendUint64(data, uint64(t.Stamp.Used))
}

// Decode reports false for anything that Encode can't have made.
func Decode(data []byte) (Ticket, bool) {
	if len(data) != 32 {
		return Ticket{}, false
	}
	return Ticket{ID(data), Stamp{History(binary.BigEndian.Uint64(data[16:])), Serial(binary.BigEndian.Uint64(data[24:]))}}, true
}
