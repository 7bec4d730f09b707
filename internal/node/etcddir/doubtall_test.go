package etcddir

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestDoubtMarksEachWriteAndChangesNothingElse(t *testing.T) {
	const (
		write = `{"from":"log","entry":{"term":1,"index":2},"committed":true,"op":"put","key":"<a>","valueBase64":"/w==","lease":"9007199254740993"}` + "\n"
		gap   = `{"gap":"its log is short"}` + "\n"
	)
	var out strings.Builder
	require.NoError(t, Doubt(strings.NewReader(write+gap), &out))
	require.Equal(t, strings.Replace(write, `"op"`, `"mayBeKept":true,"op"`, 1)+gap, out.String())

	cut := io.MultiReader(strings.NewReader(write), iotest.ErrReader(io.ErrClosedPipe))
	require.ErrorIs(t, Doubt(cut, io.Discard), io.ErrClosedPipe)
}
