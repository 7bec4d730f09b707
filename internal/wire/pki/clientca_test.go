package pki

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/ownca"
)

func TestAClientCAIsReadAsPeopleSaveIt(t *testing.T) {
	one, other := ownca.New(t, "one").PEM(), ownca.New(t, "other").PEM()
	for name, text := range map[string]string{
		"as it is":            one + other,
		"from Windows":        "\ufeff" + strings.ReplaceAll(one+other, "\n", "\r\n"),
		"with comments":       "subject=CN = one\n" + one + "\n# the new one\n" + other + "\n\n",
		"with one twice":      one + other + one,
		"with no last ending": one + strings.TrimSpace(other),
	} {
		read, err := ReadClientCA(text)
		require.NoError(t, err, name)
		require.Equal(t, fleet.ClientCA(one+other), read.Text(), name)
	}
	none, err := ReadClientCA(" \n")
	require.NoError(t, err)
	require.Empty(t, none.Text())
}

func TestAClientCAThatCannotBeUsedIsRefusedWithItsCause(t *testing.T) {
	ca, many := ownca.New(t, "one"), ""
	for range 20 {
		many += ownca.New(t, "another").PEM()
	}
	for text, cause := range map[string]string{
		"/etc/ssl/ca.pem":                       "the text of a PEM certificate",
		ca.Client("app").PEM():                  `Give that of its issuer, "CN=one"`,
		ca.PEM() + ca.PEM()[:200]:               "cut short",
		strings.ReplaceAll(ca.PEM(), "\n", " "): "line breaks",
		ca.PEM() + "-----BEGIN EC PRIVATE KEY-----\nAAAA\n-----END EC PRIVATE KEY-----\n": "private key",
		"-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n":                  "block 1 is no certificate",
		many:                        "over 8 KiB",
		strings.Repeat("x", 65<<10): "over 64 KiB",
	} {
		_, err := ReadClientCA(text)
		require.ErrorContains(t, err, cause)
	}
}
