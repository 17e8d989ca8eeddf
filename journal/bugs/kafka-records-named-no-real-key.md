# Some Kafka records named no real key, in silence

A key counted as binary only if it had a zero byte. So an empty key, a 16-byte UUID or a protobuf named a key that nobody looks up. A second JSON document went unseen if the filter of fields hid all of it.
Each now resets the feed with the reason. The cost is that a key with a control character, or in another encoding than UTF-8, cannot be used.

The Debezium feed likewise missed changes to enums, policies and views, which log no event. Their catalog rows are now part of its epoch.
