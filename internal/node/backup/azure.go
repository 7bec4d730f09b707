package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	_ "gocloud.dev/blob/azureblob" // registers azblob://
)

// azurePage is the most that Azure lists at once. Its listings begin at their prefix, since its emulator can't test any other start.
const azurePage = 5000

// azureContainer makes the one call that the blob package lacks. The store's keys lie under prefix.
type azureContainer struct {
	client *container.Client
	prefix string
}

// widenAzurePage is for a blob.ListOptions.BeforeList.
func widenAzurePage(as func(any) bool) {
	var options *container.ListBlobsHierarchyOptions
	if as(&options) {
		options.MaxResults = new(int32(azurePage))
	}
}

// checkAzureErased fails while the account keeps a version or a soft-deleted blob. Only its own settings remove those.
func (s *Store) checkAzureErased(ctx context.Context, prefix string, doomed func(key string) bool) error {
	if s.azure == nil {
		return nil
	}
	isLeft := func(b *container.BlobItem) bool {
		return b.Name != nil && doomed(strings.TrimPrefix(*b.Name, s.azure.prefix))
	}
	_, err := watched(ctx, s, func(ctx context.Context, p *progress) (any, error) {
		pages := s.azure.client.NewListBlobsFlatPager(&container.ListBlobsFlatOptions{
			Prefix: new(s.azure.prefix + prefix), Include: container.ListBlobsInclude{Deleted: true, Versions: true},
		})
		for pages.More() {
			p.moved.Store(true)
			if page, err := pages.NextPage(ctx); err != nil {
				return nil, err
			} else if page.Segment != nil && slices.ContainsFunc(page.Segment.BlobItems, isLeft) {
				return nil, fmt.Errorf("the account still keeps versions or soft-deleted blobs under %s, until its own retention removes them", prefix)
			}
		}
		return nil, nil
	})
	return err
}
