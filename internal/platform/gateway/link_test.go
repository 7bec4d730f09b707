package gateway

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAClientThatWasAskedToLeaveStaysWhileItsAnswersCome(t *testing.T) {
	for _, c := range []struct {
		cause          error
		answers, lasts time.Duration
	}{
		{errAskedToLeave, 0, finishWait},
		{errAskedToLeave, 3 * time.Second, 3*time.Second + finishWait},
		{errAskedToLeave, time.Minute, finishWait + answerWait},
		{nil, time.Minute, finishWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			member, near := net.Pipe()
			client, far := net.Pipe()
			life, cut := context.WithCancelCause(t.Context())
			l := &link{Conn: near, to: new(backend), opened: time.Now()}
			go l.carry(life, far)
			time.AfterFunc(finishWait, func() { cut(c.cause) })
			for at := time.Second; at <= c.answers; at += time.Second {
				defer time.AfterFunc(at, func() { _, _ = member.Write([]byte{0}) }).Stop()
			}
			_, err := io.Copy(io.Discard, client)
			require.NoError(t, err)
			require.Equal(t, c.lasts, time.Since(l.opened))
		})
	}
}
