# A view receives each frame once

## Problem

A view with two relays received 5,630 bytes for a commit of 2,663, and used the earlier copy. That made the failure of a relay free, which had to stay nearly so.
