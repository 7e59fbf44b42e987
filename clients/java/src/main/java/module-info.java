/** A client of the timestamp oracle. Start reading at {@link com.ledgerline.tso.Client}. */
module com.ledgerline.tso {
    exports com.ledgerline.tso;
}
