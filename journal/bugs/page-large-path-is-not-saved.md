# A path of 582 MB is not saved

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** "The reply (HTTP 200) was not whole."

**Cause.** It was asked for 25,000 depths at once, and a JavaScript string holds about 500 MB.

**Fix.** A reply of over 32 MB is given up, and a quarter of the range is asked for.

That passed once and then failed, with the download cancelled: a young Chromium gives plain blobs 500 MB in all, and spoils the rest without an error. In a trial, every blob past that was unreadable, and none of 1 GB that were made from streams. So the parts are made from streams.

**Cost.** Some replies are begun and dropped.

**Test.** `test_a_path_too_large_for_one_reply_is_saved`.
