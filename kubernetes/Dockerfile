# The context is the archive that ./scripts/package builds. See docs/kubernetes.md.
ARG BASE=eclipse-temurin:25-jre
FROM ${BASE}
COPY . /opt/tailblame
# A pod's memory goes with the pod, so peers keep its entries instead.
ENV PATH=/opt/tailblame:$PATH TAILBLAME_SHARED_MEMORY=off
USER 65532:65532
ENTRYPOINT ["/opt/tailblame/tailblame"]
