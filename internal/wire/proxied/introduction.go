// Package proxied is what a gateway that ends TLS says to a member, on the member's client port.
//
// The gateway opens one connection for each of its clients, with its own certificate, and begins it with an introduction.
// In that, the member signs the gateway's side of the client's handshake, so no cluster's key ever reaches a gateway.
// The member also judges the client's certificate, as it would in a handshake of its own. From then on the connection
// carries gRPC, and is that client's in every respect.
package proxied

import (
	"bytes"
	"crypto"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
	"requorum/internal/core/ticket"
)

// Protocol is the only one that a gateway offers in its TLS hello.
const Protocol = "requorum-gateway/1"

// OnlyGRPC reports whether a client's hello rules out etcd's JSON API.
func OnlyGRPC(hello *tls.ClientHelloInfo) bool {
	return slices.Contains(hello.SupportedProtos, "h2") && !slices.Contains(hello.SupportedProtos, "http/1.1")
}

// A Question may have several parts, which the member answers in this order.
type Question struct {
	// Offer asks for the Chain and the Authorities that the member would show in a handshake.
	Offer bool `json:"offer,omitzero"`
	// Sign is what the server of a handshake signs, with that Hash.
	Sign []byte      `json:"sign,omitzero"`
	Hash crypto.Hash `json:"hash,omitzero"`
	// Client is the client's certificate, and then any others that it sent.
	Client [][]byte `json:"client,omitzero"`
	// Begin ends the introduction. It is the gateway's word that the client has proved that it holds its key.
	Begin bool `json:"begin,omitzero"`
}

// Answer has what was asked for, or a Refusal.
type Answer struct {
	Refusal string   `json:"refusal,omitzero"`
	Chain   [][]byte `json:"chain,omitzero"`
	// Authorities are the names of those whose clients it admits.
	Authorities [][]byte `json:"authorities,omitzero"`
	Signature   []byte   `json:"signature,omitzero"`
	// Stamp follows Begin. There is none if the member's cluster takes no tickets for now.
	Stamp *ticket.Stamp `json:"stamp,omitzero"`
	// Term follows Begin. The member has applied an entry of it, and proposes in no earlier one.
	Term fleet.Term `json:"term,omitzero"`
	// Outdated follows Begin if the client should by now have another certificate, which only a new handshake would show.
	Outdated bool `json:"outdated,omitzero"`
}

// maxMessage has room for the 256 KiB of certificates that TLS allows.
const maxMessage = 512 << 10

// Write sends a Question or an Answer, as JSON after its length.
func Write(w io.Writer, message any) error {
	text, err := json.Marshal(message)
	if err == nil {
		_, err = w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(text))), text...))
	}
	return err
}

// Read takes no byte beyond its message.
func Read(r io.Reader, message any) error {
	var length uint32
	if err := binary.Read(r, binary.BigEndian, &length); err != nil {
		return err
	} else if length > maxMessage {
		return fmt.Errorf("an introduction has a message of %d bytes", length)
	}
	text := make([]byte, length)
	if _, err := io.ReadFull(r, text); err != nil {
		return err
	}
	return json.Unmarshal(text, message)
}

// SignedByServers reports whether only the server of a TLS handshake would sign a message. A member signs nothing else
// for a gateway, since its key also opens its peers' ports, and those of the agents that keep its mirrors.
func SignedByServers(message []byte, hash crypto.Hash) bool {
	if hash != crypto.SHA256 && hash != crypto.SHA384 && hash != crypto.SHA512 {
		return false
	}
	// TLS 1.2 signs both sides' random numbers, the name of a curve and one point on it. All that a client signs is longer.
	const randoms, namedCurve, longestPoint = 64, 3, 133
	exchange := message[min(len(message), randoms):]
	tls12 := len(exchange) > 4 && exchange[0] == namedCurve && int(exchange[3]) == len(exchange)-4 && exchange[3] <= longestPoint
	return tls12 || bytes.HasPrefix(message, []byte(strings.Repeat(" ", 64)+"TLS 1.3, server CertificateVerify\x00"))
}
