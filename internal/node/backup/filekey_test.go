package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
)

// operatorOf stands for the operators of an agent that has one cluster.
type operatorOf struct {
	*Store
	cluster Cluster
}

func (o operatorOf) Grant(ctx context.Context) message.StoreGrant {
	grant, _ := o.Store.Grant(ctx) // it says that the key is missing
	return grant
}

func (o operatorOf) FileKey(ctx context.Context, key string, header []byte) ([]byte, error) {
	if !o.cluster.Holds(fleet.Backup{Key: key}) && !bytes.HasPrefix([]byte(key), []byte(o.cluster.archivePrefix())) {
		return nil, errors.New("it is another's")
	}
	return o.Store.FileKey(ctx, key, header)
}

// keyed returns an operator's store, and the way to open it as an agent that has no key file.
func keyed(t *testing.T, key fmt.Stringer) (operator *Store, agentOf func(Cluster) *Store) {
	dir, keyFile := t.TempDir(), filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(keyFile, []byte(key.String()), 0o600))
	operator = open(t, "file://"+dir+"?key="+keyFile)
	operator.WriteAs("fleet", "")
	return operator, func(c Cluster) *Store {
		s := openUnmarked(t, "file://"+dir+"?key="+keyFile+".absent")
		s.WriteFor("fleet", operatorOf{operator, c})
		return s
	}
}

func fetched(t *testing.T, s *Store, b fleet.Backup) (string, error) {
	path := filepath.Join(t.TempDir(), "out")
	if err := s.Fetch(t.Context(), b, path); err != nil {
		return "", err
	}
	content, err := os.ReadFile(path)
	return string(content), err
}

func TestAnAgentWithNoKeyOpensOnlyItsOwnClustersBackups(t *testing.T) {
	classic, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	hybrid, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	for _, key := range []interface {
		age.Identity
		fmt.Stringer
	}{classic, hybrid} {
		operator, agentOf := keyed(t, key)
		shop, bank, ctx := Cluster{"shop", "u"}, Cluster{"bank", "u"}, t.Context()
		b, g := putAt(t, agentOf(shop), shop, 1, 1, []byte("secret")), &Segment{Last: at(1, 2), At: time.Now()}
		require.NoError(t, agentOf(shop).PutSegment(ctx, shop, g, Contents{Entries: [][]byte{[]byte("entry")}}))

		content, err := fetched(t, agentOf(shop), b)
		require.NoError(t, err)
		require.Equal(t, "secret", content)
		_, err = agentOf(shop).ReadSegment(ctx, shop, *g)
		require.NoError(t, err)
		_, err = fetched(t, agentOf(bank), b)
		require.ErrorContains(t, err, "another's")
		_, err = agentOf(bank).ReadSegment(ctx, shop, *g)
		require.ErrorContains(t, err, "another's")

		stored, err := operator.readAll(ctx, b.Key)
		require.NoError(t, err)
		stock, err := age.Decrypt(bytes.NewReader(stored), key)
		require.NoError(t, err, "the key alone opens it, with no fleet")
		plain, err := io.ReadAll(stock)
		require.NoError(t, err)
		require.Equal(t, "secret", string(plain))

		misplaced := putAt(t, openUnmarked(t, operator.dir), bank, 1, 1, stored)
		_, err = fetched(t, agentOf(bank), misplaced)
		require.ErrorContains(t, err, "encrypted for another cluster")
	}
}

func TestAnAgentOpensAnEarlierReleasesBackupOnlyWhereItLies(t *testing.T) {
	key, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	operator, agentOf := keyed(t, key)
	put := func(c Cluster) (fleet.Backup, []byte) {
		encrypted, err := age.EncryptReader(bytes.NewReader([]byte("secret")), key.Recipient())
		require.NoError(t, err)
		stored, err := io.ReadAll(encrypted)
		require.NoError(t, err)
		header, err := age.ExtractHeader(bytes.NewReader(stored))
		require.NoError(t, err)
		return putAt(t, openUnmarked(t, operator.dir), c, 1, 1, stored), header
	}
	own, _ := put(Cluster{"shop", "u"})
	_, othersHeader := put(Cluster{"bank", "u"})
	content, err := fetched(t, agentOf(Cluster{"shop", "u"}), own)
	require.NoError(t, err)
	require.Equal(t, "secret", content)
	_, err = operator.FileKey(t.Context(), own.Key, othersHeader)
	require.Equal(t, fleet.Denied, fleet.ReasonOf(err))
}

func TestAnEarlierReleasesBackupInAnotherFolderIsNotOpened(t *testing.T) {
	key, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	operator, agentOf := keyed(t, key)
	encrypted, err := age.EncryptReader(bytes.NewReader([]byte("the bank's")), key.Recipient())
	require.NoError(t, err)
	stored, err := io.ReadAll(encrypted)
	require.NoError(t, err)
	plain, shop := openUnmarked(t, operator.dir), Cluster{"shop", "u"}
	putAt(t, plain, Cluster{"bank", "u"}, 1, 1, stored)
	var result error
	if content, err := fetched(t, agentOf(shop), putAt(t, plain, shop, 1, 1, stored)); err == nil {
		result = fmt.Errorf("the shop's agent read %s", content)
	}
	known.Bug{Name: "an old backup opens in any folder", Symptom: "read the bank's"}.Always(t, result)
}

func TestAMachineCannotDeleteAnotherClustersBackup(t *testing.T) {
	key, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	operator, agentOf := keyed(t, key)
	bank := Cluster{"bank", "u"}
	b := putAt(t, agentOf(bank), bank, 1, 1, []byte("secret"))
	_ = agentOf(Cluster{"shop", "u"}).Delete(t.Context(), b) // the list shows how it went
	var result error
	if len(listed(t, operator, bank)) == 0 {
		result = errors.New("the shop's machine deleted the bank's backup")
	}
	known.Bug{Name: "a machine's credential reaches every backup", Symptom: "deleted the bank's"}.Always(t, result)
}

func TestAnAgentUsesItsOwnKeyFileWhileTheOperatorsHaveNone(t *testing.T) {
	key, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	operator, agentOf := keyed(t, key)
	c := Cluster{"shop", "u"}
	require.NoError(t, os.Rename(operator.keyFile, operator.keyFile+".absent"))
	content, err := fetched(t, agentOf(c), putAt(t, agentOf(c), c, 1, 1, []byte("secret")))
	require.NoError(t, err)
	require.Equal(t, "secret", content)

	keyless := openUnmarked(t, operator.dir)
	keyless.WriteFor("fleet", operatorOf{operator, c})
	require.ErrorContains(t, keyless.PutSegment(t.Context(), c, &Segment{}, Contents{}), "needs the key's file", "nothing is stored in the clear")
}
