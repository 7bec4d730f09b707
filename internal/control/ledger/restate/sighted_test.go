package restate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestWhatASurveySawIsNotForgotten(t *testing.T) {
	a, mirror := mirrored(noted(holding(1, 1, 3), running(1, 3)))
	b, c := holding(2, 1, 3), holding(3, 1, 3)
	sealedMirror, ahead := mirror, mirror
	sealedMirror.Sealed = true
	ahead.Disk = new(*mirror.Disk)
	ahead.Disk.Commit.Index++
	_, later := mirrored(holding(3, 2, 1))
	later.Disk.Log = later.Disk.Log.Append(fleet.Generation(2).FirstTerm() + 1)
	plain := noted(holding(1, 1, 3), running(1, 3))
	for name, surveys := range map[string][2]Findings{
		"a mirror's seal": {
			{Volumes: []Finding{a, b, unread(3)}, Mirrors: []fleet.MirrorTestimony{sealedMirror}},
			{Volumes: []Finding{plain, b, unread(3)}},
		},
		"a volume's seal": {
			{Volumes: []Finding{plain, sealed(holding(2, 1, 3)), unread(3)}},
			{Volumes: []Finding{plain, b, unread(3)}},
		},
		"a later generation": {{Volumes: []Finding{a, b, c}, Mirrors: []fleet.MirrorTestimony{later}}, {Volumes: []Finding{a, b, c}}},
		"a later commit":     {{Volumes: []Finding{a, b, c}, Mirrors: []fleet.MirrorTestimony{ahead}}, {Volumes: []Finding{a, b, c}}},
	} {
		t.Run(name, func(t *testing.T) {
			require.Nil(t, with(nameOnly, surveys[1]).Hold, "the second survey alone shows nothing")
			held := with(with(nameOnly, surveys[0]), surveys[1])
			require.NotNil(t, held.Hold)
			require.Equal(t, held, with(held, surveys[1]))

			proved := restated(held, whole(2, 3))
			require.Nil(t, proved.Hold)
			require.Zero(t, proved.Sighted)
		})
	}
}
