package blobs

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// The rows of a host that has replaced a lost archive name objects that the new one lacks. They are kept, because the operator
// may still find those objects, so a listing of missing blobs asks the archive.

// maxConcurrentChecks bounds the requests of one listing.
const maxConcurrentChecks = 32

// candidate is a blob that is missing, unless the archive has its object.
type candidate struct {
	blobReference
	object *objectID // Nil if the blob was never uploaded.
}

// selectMissing keeps the order of candidates.
func (s service) selectMissing(ctx context.Context, candidates []candidate) (missing []blobReference, err error) {
	isStored := make([]bool, len(candidates))
	var checks errgroup.Group
	for index, blob := range candidates {
		if blob.object != nil {
			checks.Go(func() (err error) {
				isStored[index], err = s.getArchive().HasObject(ctx, blob.object.formatName())
				return err
			})
		}
	}
	err = checks.Wait()
	for index, blob := range candidates {
		if !isStored[index] {
			missing = append(missing, blob.blobReference)
		}
	}
	return missing, s.convertArchiveError(err)
}
