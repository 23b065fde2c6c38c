// The parts of the app.bsky lexicons that the client uses, and types that its modules share.

type Bytes = Uint8Array<ArrayBuffer>;
type Child = Node | string | false | null | undefined;
type QueryParameters = Record<string, string | number | string[] | undefined>;

interface StrongRef { uri: string; cid: string }
interface BlobRef { ref?: { $link: string }; cid?: string }
interface AspectRatio { width: number; height: number }

interface Label { src: string; uri: string; val: string }

interface Profile {
  did: string;
  labels?: Label[];
  handle: string;
  displayName?: string;
  description?: string;
  avatar?: string;
  banner?: string;
  followersCount?: number;
  followsCount?: number;
  postsCount?: number;
  viewer?: { following?: string; followedBy?: string; blocking?: string; blockedBy?: boolean };
  /** The client adds this. */
  isMuted?: boolean;
}

interface FacetFeature { $type: string; uri?: string; did?: string; tag?: string }
interface Facet { index: { byteStart: number; byteEnd: number }; features: FacetFeature[] }

interface RecordImage { image: BlobRef; alt: string; aspectRatio?: AspectRatio }
interface RecordEmbed {
  $type: string;
  images?: RecordImage[];
  items?: RecordImage[];
  video?: BlobRef;
  alt?: string;
  external?: { uri: string; title: string; description: string };
  media?: RecordEmbed;
  record?: Partial<StrongRef> & { record?: StrongRef };
}

interface PostRecord {
  text: string;
  createdAt: string;
  facets?: Facet[];
  embed?: RecordEmbed;
  reply?: { root: StrongRef; parent: StrongRef };
  /** An extension, because a view finds the post of a poll but not the poll of a post. */
  pollUri?: string;
}

interface QuoteView { $type?: string; labels?: Label[]; uri?: string; cid?: string; author?: Profile; value?: PostRecord; embeds?: EmbedView[]; record?: QuoteView }
interface EmbedView { images?: { fullsize: string }[]; items?: { fullsize: string }[]; playlist?: string; media?: EmbedView; record?: QuoteView }

interface Post extends StrongRef {
  author: Profile;
  record: PostRecord;
  embed?: EmbedView;
  labels?: Label[];
  replyCount?: number;
  repostCount?: number;
  likeCount?: number;
  quoteCount?: number;
  viewer?: { like?: string; repost?: string };
  /** The client adds these. */
  isDeleted?: boolean;
  pollOptions?: { text: string; voteCount: number; viewerVote?: string }[];
}

interface FeedItem { post: Post; reason?: { by?: Profile }; reply?: { parent: Partial<Post> } }
interface Thread { uri?: string; post?: Post; parent?: Thread; replies?: Thread[]; detachedReplies?: Thread[] }
interface Feed { uri: string; did: string; creator: Profile; displayName: string; description?: string; requiresViewer?: boolean }

interface AccountNotification {
  uri: string;
  author: Profile;
  reason: string;
  reasonSubject?: string;
  isRead: boolean;
  indexedAt: string;
}

interface Preferences {
  mumbleMutesPref?: { dids?: string[] };
  labelersPref?: { labelers: { did: string }[] };
  savedFeedsPrefV2?: { items: { id: string; type: string; value: string; pinned: boolean }[] };
}

/** A host is skipped while the user has chosen to read without it. */
type HostState = 'answering' | 'silent' | 'skipped';

interface Session {
  hostUrl: string;
  did: string;
  handle: string;
  accessJwt: string;
  refreshJwt: string;
  lastWrite?: { rev: string; timeMs: number };
  /** Absent if the session was opened with a password. */
  oauth?: OAuthBinding;
  /** At the destination of a move: the last copy, and the operation that the old host has signed. */
  copy?: { rev: string; missingCount: number; isDeactivated?: boolean };
  operation?: { verificationMethods: { atproto: string } };
  /** The handle that the new host did not give to the account after a change at the old one. */
  refusedHandle?: string;
  /** The number of requests, from all tabs, that the old host may have signed even if operation is absent. */
  signatureRequestCount?: number;
  /** The time up to which the user had read notifications on the old host. */
  seenAt?: string;
  seenSet?: string;
}

interface OAuthBinding { keyId: string; issuer: string; tokenUrl: string; revocationUrl?: string }
type AuthorizationPurpose = 'sign-in' | 'move';
type ProgressListener = (text: string) => void;

/** Whether the post at a draft's key has the draft's content, another one, or no longer exists. */
type PublicationOutcome = 'published' | 'different' | 'deleted';
interface Identity { did: string; documentUrl: string; hostUrl: string; signingKey: string; handles: string[] }
interface PreparedImage { blob: Blob; aspectRatio: AspectRatio }
interface Attachment { name: string; alt: string; blob: Blob; aspectRatio?: AspectRatio; isFirstFrame?: boolean }
interface DraftReferences { parent?: Post; quoted?: Post }
interface Draft extends DraftReferences { text: string; attachments: Attachment[]; pollOptions?: string[] }
/** A field of a subject's viewer state. */
type Relation = 'like' | 'repost' | 'following' | 'blocking';

/** A post or a profile. The client adds expectedRelations, the state that the writes in progress lead to. */
interface Subject { viewer?: Partial<Record<Relation, string>>; expectedRelations?: Partial<Record<Relation, boolean>> }

/** A list reads at least minPageCount pages, and as far as any of visibleKeys. With keepsFirstItem, it adds no items above its present ones. */
interface UpdateOptions { visibleKeys?: (string | undefined)[]; minPageCount?: number; keepsFirstItem?: boolean }
/** Reads a part of a page again, and returns the function that shows the result. */
type PartUpdater = (options: UpdateOptions) => Promise<() => void>;

/** Back loads a volatile page again. */
interface Page { title: string; content: Child[]; focusTarget?: HTMLElement; isVolatile?: boolean; onShow?: () => void }
/** segments is the decoded path after the page's name. */
type PageLoader = (segments: string[], query: URLSearchParams) => Page | Promise<Page>;
