package io.tailblame.sources.support;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;

/** Reads PEM. Each method throws an {@link IllegalArgumentException} that names the file. */
final class PemFiles {
  private static final char[] NO_PASSWORD = {};

  private PemFiles() {}

  /** Returns a store of the file's certificates. */
  static KeyStore trustStore(Path file, byte[] pem) {
    try {
      KeyStore store = emptyStore();
      for (Certificate certificate : certificates(file, pem)) {
        store.setCertificateEntry(Integer.toString(store.size()), certificate);
      }
      return store;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("cannot use " + file + " (" + e + ")", e);
    }
  }

  /** Returns what shows a chain of certificates, with the first one's key. */
  static KeyManager[] identity(Path chainFile, byte[] chainPem, Path keyFile, byte[] keyPem) {
    List<byte[]> keys = blocks("PRIVATE KEY", keyFile, keyPem);
    if (keys.isEmpty()) {
      throw new IllegalArgumentException(
          keyFile
              + " has no key in unencrypted PKCS #8; `openssl pkcs8 -topk8 -nocrypt` converts one");
    }
    String mismatch = keyFile + " is not the key of the first certificate in " + chainFile;
    try {
      List<Certificate> chain = certificates(chainFile, chainPem);
      PublicKey shown = chain.get(0).getPublicKey();
      PrivateKey key =
          KeyFactory.getInstance(shown.getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(keys.get(0)));
      if (!arePair(key, shown)) {
        throw new IllegalArgumentException(mismatch);
      }
      KeyStore store = emptyStore();
      store.setKeyEntry("client", key, NO_PASSWORD, chain.toArray(Certificate[]::new));
      return keyManagers(store, NO_PASSWORD);
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException(mismatch + ", or either is damaged (" + e + ")", e);
    }
  }

  static KeyManager[] keyManagers(KeyStore store, char[] password) throws GeneralSecurityException {
    var factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    factory.init(store, password);
    return factory.getKeyManagers();
  }

  /** A certificate and its key are replaced one after the other, so they may not match. */
  private static boolean arePair(PrivateKey key, PublicKey shown) throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "RSA" -> "SHA256withRSA";
              case "EC" -> "SHA256withECDSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(shown);
    return signature.verify(signed);
  }

  private static List<Certificate> certificates(Path file, byte[] pem)
      throws GeneralSecurityException {
    List<Certificate> all = new ArrayList<>();
    for (byte[] der : blocks("CERTIFICATE", file, pem)) {
      all.add(
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(der)));
    }
    if (all.isEmpty()) {
      throw new IllegalArgumentException(file + " has no certificate in PEM");
    }
    return all;
  }

  private static List<byte[]> blocks(String label, Path file, byte[] pem) {
    try {
      return Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END")
          .matcher(new String(pem, ISO_8859_1))
          .results()
          .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
          .toList();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + " is damaged (" + e.getMessage() + ")", e);
    }
  }

  private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    return store;
  }
}
