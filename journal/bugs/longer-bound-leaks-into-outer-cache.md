# A cached method kept an old value that it had read on another thread

A cached method handed work to another thread, which read a cache with `max-staleness`. After a write, the outer key was loaded again from the old inner value, and then renewed for its whole time to live.
A load is not renewed if its key changed in the 2 s before it, but the inner value can be older than that.

Each cache now keeps when its keys last changed, in 16,384 shared slots. A load that begins within the app's longest bound of such a change lasts only until that bound has passed.
Not renewing those loads at all would have left a changed key uncached for as long as the bound, which can be a day.

**Cost.** 128 KB for each cache. In an app that has a longer bound, each changed key is loaded once more, and so is any key that shares its slot.
