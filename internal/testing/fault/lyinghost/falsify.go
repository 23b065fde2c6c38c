package lyinghost

import (
	"bytes"
	"errors"
	"io"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
)

var wrongKey = signing.DerivePrivateKey(signing.K256, []byte("lying host"))

// falsify returns the body with which a lie replaces a truthful one. A body that is not content, such as an error,
// is truncated.
func falsify(lie, method string, body []byte) []byte {
	if lie == "wrongSignature" {
		var falsified []byte
		var err error
		if method == methodGetRepo {
			_, falsified, err = resignArchive(body)
		} else {
			falsified, err = resignSections(method, body)
		}
		if err == nil {
			return falsified
		}
	}
	return body[:len(body)*3/4]
}

func resignHead(block []byte) (repo.Head, error) {
	commit, err := repo.DecodeCommit(block)
	if err != nil {
		return repo.Head{}, err
	}
	return repo.SignHead(commit, wrongKey)
}

// resignArchive returns a CAR in which only the signature is invalid.
func resignArchive(archive []byte) (head repo.Head, _ []byte, _ error) {
	root, blocks, err := car.Parse(nil, archive)
	if err != nil {
		return head, nil, err
	}
	for index, block := range blocks {
		if block.CID == root {
			if head, err = resignHead(block.Data); err != nil {
				return head, nil, err
			}
			blocks[index] = car.Block{CID: head.CID, Data: head.Block}
			return head, car.Encode(head.CID, blocks...), nil
		}
	}
	return head, nil, errors.New("the archive lacks its root block")
}

func resignSections(method string, body []byte) ([]byte, error) {
	var output bytes.Buffer
	reader, writer := hostapi.NewSectionReader(bytes.NewReader(body)), hostapi.NewSectionWriter(&output)
	for {
		header, err := reader.NextSection()
		if errors.Is(err, io.EOF) {
			err := writer.Flush()
			return output.Bytes(), err
		}
		if err != nil {
			return nil, err
		}
		if head, err := resignHead(header.Block); err == nil {
			header.Commit, header.Block = head.CID, head.Block
		}
		resignData := resignFrames
		if method == hostapi.MethodGetRepos {
			resignData = resignExport
		}
		if err := errors.Join(writer.BeginSection(header), resignData(reader, writer), writer.EndSection()); err != nil {
			return nil, err
		}
	}
}

func resignExport(reader *hostapi.SectionReader, writer io.Writer) error {
	archive, err := io.ReadAll(reader)
	if err != nil || len(archive) == 0 {
		return err
	}
	if _, archive, err = resignArchive(archive); err != nil {
		return err
	}
	_, err = writer.Write(archive)
	return err
}

func resignFrames(reader *hostapi.SectionReader, writer io.Writer) error {
	for {
		frame, err := reader.NextChunk()
		if errors.Is(err, io.EOF) {
			return nil
		}
		event, decodeErr := firehose.Decode(frame)
		commit, isCommit := event.(*firehose.Commit)
		if !isCommit {
			return errors.Join(errors.New("a chunk is not a commit"), err, decodeErr)
		}
		head, blocks, err := resignArchive(commit.Blocks)
		if err != nil {
			return err
		}
		commit.Commit, commit.Blocks = head.CID, blocks
		if _, err := writer.Write(commit.Append(nil)); err != nil {
			return err
		}
	}
}
