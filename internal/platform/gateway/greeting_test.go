package gateway

import (
	"bufio"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAHelloThatALostMemberLeftUnansweredGoesToAnother(t *testing.T) {
	b := newBed(t)
	dying := b.member("dying")
	dying.Client = newAddress()
	silent, route := b.listen(dying.Client), routeTo("shop", dying)
	defer silent.Close()
	g, _ := b.start(Config{}, route)
	conn, hello := b.dial(route.Listen), helloTo(t, "shop")
	_, err := conn.Write(hello)
	require.NoError(t, err)
	first, err := silent.Accept()
	require.NoError(t, err)
	defer first.Close()
	_, err = io.ReadFull(first, make([]byte, len(hello)))
	require.NoError(t, err)

	route.Members = []fleet.Address{b.member("alive").Address}
	g.place(route)
	replies := bufio.NewReader(conn)
	require.Equal(t, "alive", reached(replies))
	echo, err := replies.Peek(len(hello))
	require.NoError(t, err)
	require.Equal(t, hello, echo)
}
