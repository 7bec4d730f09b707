package leasing

import (
	"context"

	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// StoreGrant asks how to write to the backup store.
func (o *Operators) StoreGrant(ctx context.Context) (message.StoreGrant, error) {
	return ask(ctx, o, "", hedgeAfter, api.AskStoreGrant, rpc.None{})
}

// FileKey asks for the key of one encrypted object.
func (o *Operators) FileKey(ctx context.Context, key string, header []byte) ([]byte, error) {
	return ask(ctx, o, "", hedgeAfter, api.AskFileKey, api.FileKeyRequest{Key: key, Header: header})
}

// CheckStoreUse fails unless some operator lets the machine use the cluster's backups.
func (o *Operators) CheckStoreUse(ctx context.Context, use api.StoreUse) error {
	_, err := ask(ctx, o, "", hedgeAfter, api.CheckStoreUse, use)
	return err
}
