package heir

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
)

func TestAnHeirIsWaitedForWhileItsStandbysTakeWhatTheyAreSent(t *testing.T) {
	for standby, atWork := range map[message.MirrorStatus]bool{
		{Waited: time.Second}:                        true,
		{Waited: 5 * time.Second, Sending: 40 << 20}: true,
		{Waited: time.Minute, Sending: 40 << 20}:     false,
		{Waited: Patience}:                           false,
		{Sealed: true}:                               false,
		{Lost: true}:                                 false,
	} {
		require.Equal(t, atWork, AtWork(message.MemberState{Mirrors: []message.MirrorStatus{{Aligned: true}, standby}}), "%+v", standby)
	}
}
