package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"filippo.io/age"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// Only operators have the backup key. An agent encrypts with its public half. To decrypt, it shows an operator
// an object's header, and gets the key of that one object. The header names the object's cluster, under age's own
// checksum, so a copy of another cluster's object opens nothing. Stock age passes over that name.

const (
	labelStanza = "requorum-cluster"
	// maxHeaderBytes has room for a post-quantum key.
	maxHeaderBytes = 4 << 10
)

// Operators are an agent's way to what only they have.
type Operators interface {
	// Grant is the zero grant until one has answered.
	Grant(context.Context) message.StoreGrant
	FileKey(ctx context.Context, key string, header []byte) ([]byte, error)
}

// WriteFor is WriteAs for an agent.
func (s *Store) WriteFor(id fleet.ID, operators Operators) {
	s.operators = operators
	s.writer = &writer{fleet: id, installation: func(ctx context.Context) string { return operators.Grant(ctx).Installation }}
}

// Grant is what an operator tells agents. The error says why its KeyMissing is set.
func (s *Store) Grant(ctx context.Context) (g message.StoreGrant, err error) {
	g.Installation, g.Claim = s.writer.installation(ctx), s.writer.lastClaim()
	if s.keyFile != "" {
		g.Recipient, err = s.ownRecipient()
	}
	g.KeyMissing = err != nil
	return g, err
}

// ClusterOf returns the cluster that a snapshot, a segment or any other object in their folders belongs to.
func ClusterOf(key string) (c Cluster, _ bool) {
	parts := strings.Split(strings.TrimPrefix(key, archiveTop), "/")
	if len(parts) != 3 || strings.HasPrefix(parts[0], "~") || slices.ContainsFunc(parts, func(p string) bool { return p == "" || p == "." || p == ".." }) {
		return c, false
	}
	return Cluster{fleet.ClusterName(parts[0]), fleet.ClusterUID(parts[1])}, true
}

// labelled is a recipient that also writes a cluster into the header.
type labelled struct {
	age.Recipient
	cluster Cluster
}

func (l labelled) WrapWithLabels(fileKey []byte) (stanzas []*age.Stanza, labels []string, err error) {
	if inner, ok := l.Recipient.(age.RecipientWithLabels); ok {
		stanzas, labels, err = inner.WrapWithLabels(fileKey)
	} else {
		stanzas, err = l.Wrap(fileKey)
	}
	return append(stanzas, &age.Stanza{Type: labelStanza, Args: []string{l.cluster.prefix()}}), labels, err
}

// labelReader is an identity that also notes the header's labels.
type labelReader struct {
	age.Identity
	labels *[]string
}

func (l labelReader) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	for _, s := range stanzas {
		if s.Type == labelStanza {
			*l.labels = append(*l.labels, s.Args...)
		}
	}
	return l.Identity.Unwrap(stanzas)
}

// FileKey opens a header for a caller that may read the cluster's backups. It refuses one that is not that cluster's.
func (s *Store) FileKey(ctx context.Context, key string, header []byte) ([]byte, error) {
	c, isClusters := ClusterOf(key)
	if !isClusters || s.keyFile == "" {
		return nil, fleet.Refuse(fleet.Invalid, "%.200q is no backup, or the operator's URL for the store has no key=FILE", key)
	}
	all, err := s.identities()
	if err != nil {
		return nil, err
	}
	var labels []string
	for i := range all {
		all[i] = labelReader{all[i], &labels}
	}
	fileKey, err := age.DecryptHeader(header, all...)
	if err != nil {
		return nil, errors.Join(errors.New("no key in "+s.keyFile+" opens "+key), err)
	}
	foreign := slices.ContainsFunc(labels, func(label string) bool { return label != c.prefix() })
	if len(labels) == 0 { // an earlier release wrote it, and only its place says whose it is
		in := s.readRange(ctx, key, 0, int64(len(header)))
		defer in.Close()
		stored, err := io.ReadAll(in)
		if err != nil {
			return nil, err
		}
		foreign = !bytes.Equal(stored, header)
	}
	if foreign {
		return nil, fleet.Refuse(fleet.Denied, "%s was encrypted for another cluster. To use it, give it to `requorum import`", key)
	}
	return fileKey, nil
}
