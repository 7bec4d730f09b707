// Package beats carries a machine's beats to an operator, and has both ends of that.
//
// A beat is one byte on a TLS connection of its own, so it is authenticated, needs no other port, and waits behind no other message.
package beats

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// open begins a link. The operator sends one byte, which is the machine's turn.
var open = rpc.New[rpc.None, rpc.None]("agent/beats", pki.Operator)

// Mount beats to each operator that asks.
func Mount(mux *http.ServeMux) { open.HandleConn(mux, beat) }

// beat goes by the wall clock, which spaces a rack's turns without a word between its machines. If their clocks
// differ, the gaps are only less even. A beat that it has missed is left out.
func beat(ctx context.Context, conn *tls.Conn) {
	defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
	turn := make([]byte, 1)
	if conn.SetReadDeadline(time.Now().Add(rpc.LineSilence)) != nil {
		return
	}
	_, err := io.ReadFull(conn, turn)
	for offset := time.Duration(turn[0]) * detect.BeatEvery / detect.Turns; err == nil; _, err = conn.Write(turn) {
		time.Sleep(detect.BeatEvery - (time.Duration(time.Now().UnixNano())+offset)%detect.BeatEvery)
	}
}

// Run calls hear for an agent's beats, until ctx ends or the connection fails. links is from rpc.NewLinkClient.
func Run(ctx context.Context, links *http.Client, agent string, of detect.Beater, hear func(time.Time)) error {
	dialling, cancel := context.WithTimeout(ctx, rpc.LineSilence)
	defer cancel()
	conn, err := open.DialConn(dialling, rpc.To(links, string(of.Machine)), agent, rpc.None{})
	if err != nil {
		return err
	}
	defer conn.NetConn().Close()
	defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
	if _, err := conn.Write([]byte{byte(of.Turn)}); err != nil {
		return err
	}
	var renewed time.Time
	for now, beat := time.Now(), make([]byte, 1); ; hear(now) {
		if now.Sub(renewed) > rpc.LineSilence {
			renewed, err = now, conn.SetReadDeadline(now.Add(2*rpc.LineSilence))
		}
		if err == nil {
			_, err = io.ReadFull(conn, beat)
		}
		if err != nil {
			return err
		}
		now = time.Now()
	}
}
